"""A reader of the log that stalls stops no process."""

import json
import os
import subprocess
import sys

from maskvote.runtime import error_stream


def test_a_process_logs_and_exits_although_nobody_reads_its_log():
    code = (
        "from maskvote.runtime.logs import configure_logging, log_event\n"
        "configure_logging()\n"
        "for index in range(2000): log_event('event', {'text': 'x' * 1000})"
    )
    with subprocess.Popen([sys.executable, "-c", code], stderr=subprocess.PIPE) as process:
        try:
            assert process.wait(60) == 0
        finally:
            process.kill()


def test_the_backlog_is_written_in_order_and_the_dropped_lines_are_counted(monkeypatch):
    monkeypatch.setattr(error_stream, "MAX_BACKLOG_SIZE_BYTES", 100_000)
    read_descriptor, write_descriptor = os.pipe()
    writer, line_count = error_stream.LineWriter(write_descriptor), 2000
    for index in range(line_count):
        writer.write_line(json.dumps({"index": index, "text": "x" * 1000}))
    with os.fdopen(read_descriptor) as file:
        indexes, dropped_count = [], 0
        while len(indexes) + dropped_count < line_count:
            line = json.loads(file.readline())
            indexes += [line["index"]] if "index" in line else []
            dropped_count += line.get("count", 0)
        assert len(indexes) + dropped_count == line_count and dropped_count
        assert indexes[:100] == list(range(100)) and indexes == sorted(indexes)
        writer.write_line("after the stall")
        assert file.readline() == "after the stall\n"
    os.close(write_descriptor)
