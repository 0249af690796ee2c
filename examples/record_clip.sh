#!/bin/sh
# Records one clip, and hands it to the sensor with a stamp (docs/reference/sensor.md).
# Usage: record_clip.sh RECORDINGS_DIRECTORY COMMAND...
# COMMAND gets the path of the WAV file to write as its last argument, as in: arecord -d 10 -f S16_LE -r 8000
set -eu
clip=$1/$(date -u +%Y%m%dT%H%M%SZ).wav
shift
"$@" "$clip.part"
cat /proc/sys/kernel/random/boot_id /proc/uptime >"$clip.stamp"
sync "$clip.part" "$clip.stamp"
mv "$clip.part" "$clip"
