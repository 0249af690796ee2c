#include "reports.h"

#define MAC_SIZE_BYTES 8
#define ESCAPED_BOOT_COUNT 3u

static void write_offset(maskvote_writer *writer, maskvote_stamp base, maskvote_stamp stamp)
{
    const uint32_t boot_count = base.boot - stamp.boot;
    maskvote_write_varint(writer,
                          UINT64_C(4) * (base.minutes - stamp.minutes) + MASKVOTE_MIN(boot_count, ESCAPED_BOOT_COUNT));
    if (boot_count >= ESCAPED_BOOT_COUNT)
        maskvote_write_varint(writer, boot_count - ESCAPED_BOOT_COUNT);
}

static void write_batch(maskvote_writer *writer, const maskvote_batch *batch, maskvote_stamp stamp)
{
    const bool is_mixed = batch->positive_count != (batch->score_bin > MASKVOTE_THRESHOLD_BIN ? batch->clip_count : 0);
    const maskvote_stamp end = {batch->start.boot, batch->start.minutes + batch->duration_minutes};
    maskvote_write_varint(writer, 16u * batch->clip_count + 8u * is_mixed + batch->is_uncertain);
    write_offset(writer, stamp, end);
    write_offset(writer, end, batch->start);
    maskvote_write_integer(writer, batch->score_bin, 1);
    if (is_mixed)
        maskvote_write_varint(writer, 2u * batch->positive_count);
}

bool maskvote_derive_report_key(maskvote_span secret, uint8_t key[MASKVOTE_KEY_SIZE_BYTES])
{
    return maskvote_expand_key(secret, MASKVOTE_TEXT("maskvote report 1\0\0\0\0\0\0\0\0"), key,
                               MASKVOTE_KEY_SIZE_BYTES);
}

static bool compute_report_mac(maskvote_span secret, uint32_t release, maskvote_span content, uint8_t *mac)
{
    uint8_t key[MASKVOTE_KEY_SIZE_BYTES], prefix[4];
    maskvote_write_integer(&MASKVOTE_WRITER(prefix, sizeof prefix), release, sizeof prefix);
    return maskvote_derive_report_key(secret, key) &&
           maskvote_compute_mac(MASKVOTE_SPAN(key, sizeof key), MASKVOTE_SPAN(prefix, sizeof prefix), content, mac,
                                MAC_SIZE_BYTES);
}

void maskvote_write_report(maskvote_writer *writer, const maskvote_report *report, maskvote_journal *journal,
                           maskvote_span secret, uint32_t held_release)
{
    const bool has_release = report->release != held_release, has_token = report->token.stamp.boot;
    maskvote_write_integer(writer, journal->header.journal_id, MASKVOTE_JOURNAL_ID_SIZE_BYTES);
    maskvote_write_varint(writer, report->stamp.boot);
    maskvote_write_varint(writer, report->stamp.minutes);
    maskvote_write_varint(writer, 4 * report->first_number + 2u * has_release + has_token);
    if (has_release)
        maskvote_write_varint(writer, report->release);
    if (has_token) {
        maskvote_write_integer(writer, report->token.value, sizeof report->token.value);
        write_offset(writer, report->stamp, report->token.stamp);
    }
    for (uint32_t index = 0; index < report->batch_count; index++)
        write_batch(writer, maskvote_get_batch(journal, report->first_number + index), report->stamp);
    uint8_t mac[MAC_SIZE_BYTES] = {0};
    writer->has_failed |= writer->data && !compute_report_mac(secret, report->release, MASKVOTE_WRITTEN(*writer), mac);
    maskvote_write_bytes(writer, MASKVOTE_SPAN(mac, sizeof mac));
}
