#include "downloads.h"

static const char *const record_names[] = {"download_0", "download_1"};

bool maskvote_load_download(maskvote_sensor *sensor, uint32_t slot, maskvote_download *download)
{
    return maskvote_load_record(&sensor->storage, record_names[slot], download, sizeof *download);
}

static void save_prefix(maskvote_sensor *sensor, uint32_t slot, maskvote_download *download, uint32_t max_size_bytes)
{
    const uint32_t size_bytes = download->size_bytes;
    download->size_bytes = MASKVOTE_MIN(size_bytes, max_size_bytes);
    maskvote_save_record(&sensor->storage, record_names[slot], download, MASKVOTE_DOWNLOAD_SIZE(download));
    download->size_bytes = size_bytes;
}

/* The flash has room for one whole reply, or for half of one from each gateway. */
void maskvote_save_download(maskvote_sensor *sensor, uint32_t slot)
{
    maskvote_download *download = &sensor->workspace.radio.download, *other = &sensor->workspace.radio.query_download;
    const bool is_shared = download->size_bytes && maskvote_load_download(sensor, 1 - slot, other);
    if (is_shared)
        save_prefix(sensor, 1 - slot, other, MASKVOTE_SHARED_DOWNLOAD_BYTES);
    save_prefix(sensor, slot, download, is_shared ? MASKVOTE_SHARED_DOWNLOAD_BYTES : MASKVOTE_MAX_REPLY_BYTES);
}

void maskvote_discard_downloads(maskvote_sensor *sensor)
{
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++)
        maskvote_save_record(&sensor->storage, record_names[slot], NULL, 0);
}
