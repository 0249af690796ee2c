/* Accessors of the wake-up signal's track and parsers, for test_signal_parts.py. */
#include "signal_track.h"

int probe_get_track_size(void)
{
    return sizeof(maskvote_signal_track);
}

int probe_init_track(maskvote_signal_track *track, maskvote_span section, int64_t now_ms, int64_t clock_ms)
{
    maskvote_signal_settings settings;
    const bool is_valid = maskvote_parse_signal_settings(section, &settings);
    if (is_valid)
        maskvote_init_track(track, &settings, now_ms, clock_ms);
    return is_valid;
}

/* Write the occasion, the check, the failure count and the samples' times, and return the number of values. */
int probe_describe_track(const maskvote_signal_track *track, uint32_t group_size, int64_t *output)
{
    const maskvote_sample_plan plan = maskvote_plan_samples(track, group_size);
    int count = 0;
    output[count++] = track->occasion;
    output[count++] = track->check;
    output[count++] = track->failure_count;
    for (uint32_t index = 0; index < plan.sample_count; index++)
        output[count++] = maskvote_get_sample_ms(&plan, index);
    return count;
}

/* Return whether the `frames`, each after two bytes with its size, end with a valid header. Write its numbers. */
int probe_verify_header(maskvote_span frames, maskvote_span settings_section, maskvote_span cluster_id,
                        uint32_t *output)
{
    static maskvote_header_buffer buffer;
    maskvote_reader reader = MASKVOTE_READER(frames);
    maskvote_signal_settings settings;
    maskvote_header_part part;
    maskvote_signal_header header = {0};
    bool is_valid = false;
    maskvote_parse_signal_settings(settings_section, &settings);
    buffer.part_count = 0;
    while (reader.rest.size_bytes) {
        is_valid = maskvote_parse_header_part(maskvote_read_span(&reader, maskvote_read_integer(&reader, 2)), &part) &&
                   maskvote_add_header_part(&buffer, &part) &&
                   maskvote_verify_header(&buffer, &(maskvote_config){.cluster_id = cluster_id}, part.gateway_index,
                                          &settings, &header);
    }
    const uint32_t numbers[] = {
        header.occasion, header.news_id, header.due_occasions, header.pages_standby,
        header.release.object_id, header.release.number, header.release.layout.size_bytes,
        header.release.layout.fragment_size_bytes,
        header.fragments.start_ticks, header.fragments.duration_ticks, header.fragments.frame_count,
        header.pages.start_ticks, header.pages.duration_ticks, header.pages.frame_count, header.access_s,
    };
    memcpy(output, numbers, sizeof numbers);
    return is_valid;
}
