/* Every parser of radio input. test_fuzzing.py has each target's examples. */
#include <assert.h>

#include "clock_query.h"
#include "fetching.h"
#include "fuzzer.h"
#include "labels.h"
#include "signal_check.h"

#define CERTIFIED_NUMBER 2 /* of the version and the release in test_fuzzing.py */
#define CHALLENGE MASKVOTE_TEXT("12345678\4\0\0")

/* Return the size of the reply that a gateway with the session's keys sends, or 0 if it exceeds `capacity_bytes`. */
static size_t protect_reply(maskvote_session session, maskvote_span plaintext, uint8_t *data, size_t capacity_bytes)
{
    uint8_t scratch[MASKVOTE_MAX_DATAGRAM_BYTES];
    maskvote_writer writer = MASKVOTE_WRITER(data, capacity_bytes);
    memcpy(session.sender_key, session.recipient_key, sizeof session.sender_key);
    maskvote_write_integer(&writer, 0x50440000u | session.message_id, 4);
    maskvote_write_bytes(&writer, MASKVOTE_TEXT("\x90\xFF"));
    const size_t plaintext_offset = writer.size_bytes;
    maskvote_write_bytes(&writer, plaintext);
    maskvote_protect_request(&session, &writer, plaintext_offset, scratch);
    return writer.has_failed ? 0 : writer.size_bytes;
}

static maskvote_span wake_reply; /* the plaintext with which both gateways answer each request of a wake */

size_t receive_fuzzed_datagram(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                               uint32_t timeout_ms)
{
    const maskvote_session *session = &((maskvote_sensor *)context)->sessions[gateway->slot];
    counter_ms += timeout_ms;
    if (session->is_open)
        return protect_reply(*session, wake_reply, data, capacity_bytes);
    maskvote_writer writer = MASKVOTE_WRITER(data, capacity_bytes);
    maskvote_write_integer(&writer, 0x50450000u | session->message_id, 4);
    maskvote_write_integer(&writer, MASKVOTE_COAP_PAYLOAD_MARKER, 1);
    maskvote_write_bytes(&writer, CHALLENGE);
    return writer.size_bytes;
}

/* Send the next request of a fetch or a vote. The session and the transfers keep their state between inputs. */
static maskvote_client *send_request(maskvote_sensor *sensor, bool needs_session)
{
    static const uint8_t upload[3000];
    static maskvote_client client; /* Separate variables have AddressSanitizer's guards. */
    static maskvote_download download;
    static maskvote_session session;
    if (!session.board || !draw_below(32) || (needs_session && !session.is_open)) {
        maskvote_init_session(&session, sensor->board, &sensor->config, sensor->config.gateways, 0);
        if (needs_session)
            maskvote_open_session(&session, CHALLENGE);
        else if (draw_below(2))
            maskvote_start_early_session(&session);
    }
    if (!draw_below(4))
        download.size_bytes = 1000 * draw_below(sizeof download.data / 1000 + 1);
    memcpy(download.etag, "etag", sizeof download.etag);
    if (draw_below(3))
        maskvote_start_fetch(&client, &session, &(maskvote_fetch_request){0}, &download, NULL, NULL);
    else
        maskvote_start_vote(&client, &session, MASKVOTE_SPAN(upload, sizeof upload));
    const size_t size_bytes = maskvote_build_datagram(&client);
    assert(size_bytes && download.size_bytes <= sizeof download.data);
    return &client;
}

static bool fuzz_datagram(maskvote_sensor *sensor, maskvote_span input)
{
    maskvote_coap_message message;
    maskvote_parse_datagram(input, &message);
    maskvote_client *client = send_request(sensor, false);
    memcpy(client->datagram, input.data, MASKVOTE_MIN(input.size_bytes, sizeof client->datagram));
    maskvote_write_integer(&MASKVOTE_WRITER(client->datagram + 2, 2), client->session->message_id, 2);
    const maskvote_progress progress = maskvote_handle_datagram(client, input.size_bytes);
    assert(progress != MASKVOTE_PROGRESS_DONE && !client->is_authenticated && !client->session->generation);
    return false;
}

static bool fuzz_plaintext(maskvote_sensor *sensor, maskvote_span input)
{
    maskvote_coap_message message;
    maskvote_parse_plaintext(input, &message);
    maskvote_client *client = send_request(sensor, true);
    const size_t size_bytes = protect_reply(*client->session, input, client->datagram, sizeof client->datagram);
    maskvote_handle_datagram(client, size_bytes);
    assert(client->is_authenticated == (size_bytes && input.size_bytes));
    return false;
}

static bool fuzz_fetch_reply(maskvote_sensor *sensor, maskvote_span input)
{
    maskvote_fetch_reply reply;
    if (maskvote_parse_fetch_reply(input, &reply)) {
        for (const maskvote_span *span = reply.sections; span < reply.sections + MASKVOTE_SECTION_KIND_COUNT; span++)
            assert(!span->data ||
                   (span->data > input.data && span->data + span->size_bytes <= input.data + input.size_bytes));
    }
    return false;
}

/* The first byte is the section's kind. */
static bool fuzz_signed_section(maskvote_sensor *sensor, maskvote_span input)
{
    static maskvote_update_workspace workspace;
    maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT] = {0};
    maskvote_reader reader = MASKVOTE_READER(input);
    const uint32_t kind = maskvote_read_integer(&reader, 1) % MASKVOTE_SECTION_KIND_COUNT;
    sections[kind] = reader.rest;
    sensor->models.base_number = sensor->models.version.number;
    if (maskvote_apply_model_sections(&sensor->models, sections, &workspace) == MASKVOTE_UPDATE_ACCEPTED &&
        maskvote_apply_review_sections(&sensor->models, sections, &workspace) == MASKVOTE_UPDATE_ACCEPTED)
        maskvote_apply_label_page(&sensor->journal, &sensor->clips, &sensor->models, sections);
    return false;
}

static bool fuzz_receipt(maskvote_sensor *sensor, maskvote_span input)
{
    maskvote_span sections[MASKVOTE_SECTION_KIND_COUNT];
    if (!maskvote_parse_sections(input, sections))
        return false;
    const maskvote_report report = {
        .stamp = maskvote_get_stamp(&sensor->journal), .first_number = draw_below(3), .batch_count = 1};
    return maskvote_apply_receipt(&sensor->reporter, 0, &report, sections) ||
           (!sections[MASKVOTE_SECTION_RECEIPT].data && sections[MASKVOTE_SECTION_TOKEN].size_bytes == 4);
}

/* A valid proof is stored. */
static bool fuzz_clock_proof(maskvote_sensor *sensor, maskvote_span input)
{
    const maskvote_span content = maskvote_verify_clock_proof(input, sensor->config.secret, MASKVOTE_TEXT("12345678"));
    maskvote_clock_reading reading;
    sensor->timing.models = &sensor->models;
    maskvote_parse_clock_reading(sensor, input, 0, &reading);
    return maskvote_parse_clock_reading(sensor, content, 0, &reading) &&
           maskvote_save_record(&sensor->storage, "checkpoint", content.data, content.size_bytes);
}

/* A whole start and wake, which also parse the clock and the usage. They store the airtime and the next wake, but an
 * unsigned reply must change no model, label or batch, and must end the wake within the budget. */
static bool fuzz_wake(maskvote_sensor *sensor, maskvote_span input)
{
    static maskvote_sensor before;
    wake_reply = input;
    counter_ms = 0;
    maskvote_status status = maskvote_start_sensor(sensor, sensor->board, image.data, image.size_bytes);
    before = *sensor;
    status |= maskvote_run_wake(sensor);
    const uint32_t sleep_ms = maskvote_get_sleep_ms(sensor);
    assert(status == MASKVOTE_OK && sleep_ms && sleep_ms <= 2 * 86400000);
    assert(maskvote_get_used_bytes(&sensor->budget, 0) <= sensor->budget.capacity_bytes);
    status = maskvote_start_sensor(sensor, sensor->board, image.data, image.size_bytes);
    assert(status == MASKVOTE_OK && sensor->models.version.number == before.models.version.number &&
           sensor->models.release_number == before.models.release_number &&
           !memcmp(&sensor->models.key_set, &before.models.key_set, sizeof before.models.key_set) &&
           !memcmp(sensor->clips.entries, before.clips.entries, sizeof before.clips.entries) &&
           sensor->journal.header.labels.cursor == before.journal.header.labels.cursor);
    return true;
}

static maskvote_reader broadcast_frames;
static uint64_t broadcast_time_ms;

static uint64_t read_broadcast_time(void *context)
{
    return broadcast_time_ms;
}

static size_t receive_fuzzed_frame(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                                   uint32_t timeout_ms)
{
    const maskvote_span frame = maskvote_read_span(&broadcast_frames, maskvote_read_integer(&broadcast_frames, 1));
    broadcast_time_ms += broadcast_frames.has_failed ? timeout_ms : 1;
    if (broadcast_frames.has_failed || frame.size_bytes > capacity_bytes)
        return 0;
    memcpy(data, frame.data, frame.size_bytes);
    return frame.size_bytes;
}

/* An announcement and then frames, each after a byte with its size. */
static bool fuzz_broadcast(maskvote_sensor *sensor, maskvote_span input)
{
    static maskvote_broadcast_workspace workspace;
    maskvote_board board = *sensor->board;
    maskvote_listener listener;
    maskvote_fetch_reply reply = {0};
    board.read_counter_ms = read_broadcast_time;
    board.receive_broadcast = receive_fuzzed_frame;
    sensor->storage.board = &board;
    sensor->config.gateways[0].broadcast_host = "group";
    broadcast_frames = MASKVOTE_READER(input);
    reply.sections[MASKVOTE_SECTION_BROADCAST] =
        maskvote_read_span(&broadcast_frames, maskvote_read_integer(&broadcast_frames, 1));
    maskvote_load_listener(&listener, &sensor->models);
    maskvote_plan_windows(&listener, 0, &reply, 0, false);
    while ((broadcast_time_ms = maskvote_get_window_ms(&listener)) != UINT64_MAX) {
        const uint32_t limit_ms = listener.allowance_ms;
        const maskvote_window_result result = maskvote_run_window(&listener, &workspace, limit_ms);
        assert(result.listening_ms <= limit_ms);
    }
    sensor->storage.board = sensor->board;
    return false;
}

static bool detect_any_carrier(void *context, const maskvote_gateway *gateway)
{
    return true;
}

static void advance_broadcast_time(void *context, uint32_t duration_ms)
{
    broadcast_time_ms += duration_ms;
}

/* A reply's sections and then frames, each after a byte with its size. Any frame also serves as the fields of a header,
 * since a lying gateway can sign those. The check stores the ledger, and must stay within its allowance. */
static bool fuzz_signal(maskvote_sensor *sensor, maskvote_span input)
{
    const uint32_t held_release = sensor->models.release_number;
    const maskvote_board *original_board = sensor->board;
    maskvote_board board = *original_board;
    maskvote_fetch_reply reply = {0};
    maskvote_signal_header header;
    for (broadcast_frames = MASKVOTE_READER(input); !broadcast_frames.has_failed;)
        maskvote_parse_header_fields(maskvote_read_span(&broadcast_frames, maskvote_read_integer(&broadcast_frames, 1)),
                                     &header);
    board.read_counter_ms = read_broadcast_time;
    board.receive_broadcast = receive_fuzzed_frame;
    board.detect_carrier = detect_any_carrier;
    board.suspend_receiver = advance_broadcast_time;
    broadcast_time_ms = 0;
    assert(maskvote_start_sensor(sensor, &board, image.data, image.size_bytes) == MASKVOTE_OK);
    broadcast_frames = MASKVOTE_READER(input);
    maskvote_parse_sections(maskvote_read_span(&broadcast_frames, maskvote_read_integer(&broadcast_frames, 1)),
                            reply.sections);
    sensor->signal.is_asking = true;
    maskvote_apply_signal_sections(&sensor->signal, 0, &reply, 1000000);
    const maskvote_check_plan plan = maskvote_plan_next_check(&sensor->signal);
    if (plan.samples.first_ms != INT64_MAX) {
        broadcast_time_ms = (uint64_t)plan.samples.first_ms;
        maskvote_run_check(sensor, &plan);
        assert(sensor->signal.sources[0].used_ms <= maskvote_compute_allowance_ms(&sensor->config));
    }
    assert(sensor->models.release_number == held_release || sensor->models.release_number == CERTIFIED_NUMBER);
    sensor->board = sensor->storage.board = original_board;
    return true;
}

/* A round's announcement and then frames, each after a byte with its size. It stores the ledger and the clocks. */
static bool fuzz_round(maskvote_sensor *sensor, maskvote_span input)
{
    const uint32_t held_version = sensor->models.version.number, held_release = sensor->models.release_number;
    const maskvote_board *original_board = sensor->board;
    maskvote_board board = *original_board;
    maskvote_fetch_reply reply = {.sleep_s = 60};
    board.read_counter_ms = read_broadcast_time;
    board.receive_broadcast = receive_fuzzed_frame;
    broadcast_time_ms = 0;
    assert(maskvote_start_sensor(sensor, &board, image.data, image.size_bytes) == MASKVOTE_OK);
    sensor->config.gateways[0].broadcast_host = "group";
    broadcast_frames = MASKVOTE_READER(input);
    reply.sections[MASKVOTE_SECTION_ROUND_BROADCAST] =
        maskvote_read_span(&broadcast_frames, maskvote_read_integer(&broadcast_frames, 1));
    maskvote_plan_round(&sensor->round, &sensor->timing, 0, &reply, 0);
    if (sensor->round.stage == MASKVOTE_ROUND_ANNOUNCED) {
        maskvote_broadcast_workspace *workspace = &sensor->workspace.broadcast;
        broadcast_time_ms = (uint64_t)MASKVOTE_MAX(sensor->round.start_ms, 0);
        maskvote_listen_to_round(&sensor->round, &sensor->listener, &sensor->budget, workspace);
        if (maskvote_decode_round(&sensor->listener, workspace, reply.sections))
            maskvote_apply_models(sensor, 0, reply.sections, &workspace->stage.update);
    }
    assert(sensor->models.version.number == held_version || sensor->models.version.number == CERTIFIED_NUMBER);
    assert(sensor->models.release_number == held_release);
    assert(maskvote_get_used_bytes(&sensor->budget, 0) <= sensor->budget.capacity_bytes * 5 / 8 + 1);
    sensor->board = sensor->storage.board = original_board;
    return true;
}

const fuzz_target fuzz_targets[] = {
    {"broadcast", fuzz_broadcast},
    {"datagram", fuzz_datagram},
    {"plaintext", fuzz_plaintext},
    {"fetch_reply", fuzz_fetch_reply},
    {"signed_section", fuzz_signed_section},
    {"receipt", fuzz_receipt},
    {"clock_proof", fuzz_clock_proof},
    {"round", fuzz_round},
    {"signal", fuzz_signal},
    {"wake", fuzz_wake},
    {NULL, NULL},
};
