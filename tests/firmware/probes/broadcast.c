/* Drives the broadcast listener and the erasure decoder, for test_broadcasts.py. */
#include "startup.h"

void probe_load_listener(maskvote_sensor *sensor)
{
    maskvote_load_listener(&sensor->listener, &sensor->models);
}

int probe_prefers_broadcast(maskvote_sensor *sensor)
{
    return maskvote_prefers_broadcast(&sensor->listener, 0);
}

void probe_plan_windows(maskvote_sensor *sensor, maskvote_span data)
{
    maskvote_fetch_reply reply;
    if (maskvote_parse_fetch_reply(data, &reply))
        maskvote_plan_windows(&sensor->listener, 0, &reply, sensor->board->read_counter_ms(NULL), true);
}

/* Return -1 if there is no window. */
int probe_get_window_ms(const maskvote_sensor *sensor)
{
    return (int)maskvote_get_window_ms(&sensor->listener);
}

void probe_run_window(maskvote_sensor *sensor, maskvote_window_result *result)
{
    *result = maskvote_run_window(&sensor->listener, &sensor->workspace.broadcast, sensor->listener.allowance_ms);
}

/* Return the number of missing fragments. `buffer` then starts with the object if that is 0. */
int probe_decode_object(uint32_t size_bytes, uint32_t fragment_bytes, const uint32_t *indexes, maskvote_span fragments,
                        uint8_t *buffer)
{
    maskvote_layout layout;
    maskvote_fragment_set set;
    if (!maskvote_compute_layout(size_bytes, fragment_bytes, &layout))
        return -1;
    maskvote_init_fragment_set(&set, &layout, buffer);
    for (size_t offset = 0; offset < fragments.size_bytes; offset += fragment_bytes)
        maskvote_add_fragment(&set, *indexes++, MASKVOTE_SPAN(fragments.data + offset, fragment_bytes));
    if (!set.missing_count)
        maskvote_decode_object(&set);
    return (int)set.missing_count;
}
