/* Drives the journal, the reporter and the recorder, for test_reports.py. */
#include "labels.h"
#include "recorder.h"

static maskvote_report sent_report;

void probe_add_batch(maskvote_sensor *sensor, int duration_minutes, int clip_count, int score_bin, int positive_count,
                     int is_uncertain, uint32_t release)
{
    maskvote_batch batch = {maskvote_get_stamp(&sensor->journal),
                            0,
                            duration_minutes,
                            clip_count,
                            score_bin,
                            positive_count,
                            is_uncertain,
                            release};
    batch.start.minutes -= duration_minutes;
    maskvote_add_batch(&sensor->journal, batch);
}

void probe_plan_sleep(maskvote_sensor *sensor, uint32_t sleep_s)
{
    maskvote_save_planned_sleep(&sensor->journal, sleep_s);
}

int probe_get_report_state(const maskvote_sensor *sensor, uint32_t slot)
{
    return 2 * maskvote_is_report_urgent(&sensor->reporter, slot) + maskvote_has_backlog(&sensor->reporter, slot);
}

void probe_skip_gateway(maskvote_sensor *sensor, uint32_t slot)
{
    maskvote_skip_gateway(&sensor->reporter, slot);
}

int probe_build_report_request(maskvote_sensor *sensor, uint32_t slot, int is_query, uint8_t *output,
                               int max_size_bytes)
{
    maskvote_fetch_request request = {.flags = is_query ? MASKVOTE_FLAG_QUERY : 0,
                                      .label_cursor = sensor->journal.header.labels.cursor};
    maskvote_writer writer = MASKVOTE_WRITER(output, max_size_bytes);
    sent_report =
        maskvote_add_report(&sensor->reporter, slot, &request, sensor->workspace.radio.report, max_size_bytes);
    maskvote_write_fetch_request(&writer, &request);
    return (int)writer.size_bytes;
}

int probe_apply_receipt(maskvote_sensor *sensor, uint32_t slot, maskvote_span data)
{
    maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT];
    return maskvote_parse_sections(data, sections) &&
           maskvote_apply_receipt(&sensor->reporter, slot, &sent_report, sections);
}

int probe_apply_label_page(maskvote_sensor *sensor, maskvote_span page)
{
    const maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT] = {[MASKVOTE_SECTION_LABEL_PAGE] = page};
    return maskvote_apply_label_page(&sensor->journal, &sensor->clips, &sensor->models, sections);
}
