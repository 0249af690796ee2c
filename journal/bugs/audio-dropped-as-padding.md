# Audio was dropped as padding or filler

## Found

By an independent test with 320 files from four encoders, and seeded damage. Leaks became a certain `no_leak`.

| File | Cause | Fix |
|---|---|---|
| Short stereo IMA ADPCM, intact | libsndfile writes half of the frames into `fact`, and up to 8,191 frames counted as padding | Padding is less than one block |
| Float WAV with a stale header, then erased flash | One NaN made the whole remainder filler | The frames before it are judged |
| Stale WAV after an ID3 tag | The header was not examined | The decoder reads the file without the tag. Marking every trailing byte as lost, tried first, made whole clips `incomplete` |
| Two containers joined, or a second `data` chunk | Only the first file's signature was searched | Every signature is, except in FLAC's metadata |
| An untagged MP3 after another container | MP3 has no signature | Three chained frame headers count as one, at the declared end or in the last 8 KiB of FLAC and Ogg |
| Audio after a trailing chunk and 64 KiB of zeros | Only 64 KiB were examined | Padding is skipped first |

Cost: the wider search adds 0.06 ms per second of 16-bit audio at 8 kHz.

## Test

`test_a_wrong_fact_chunk_does_not_halve_stereo_adpcm`, `test_float_audio_between_a_stale_header_and_erased_flash_is_not_dropped`,
`test_stale_header_after_a_tag_is_corrected`, `test_joined_files_of_two_containers_are_incomplete`, `test_second_data_chunk_is_incomplete`,
`test_an_appended_mp3_is_incomplete`, `test_audio_after_a_chunk_and_long_padding_is_incomplete`.
