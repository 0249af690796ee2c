# A text trailer made a clip `incomplete`, and a cut MP3 stream was refused

## Found

By an independent comparison with 0.2.0, which scored both. In a running cluster, a leaking sensor whose WAV files ended with
`batt=3.61V;temp=12.5C` raised only an `uncertain` alarm.

## Cause

As 16-bit samples, text neither continues the audio nor is as rough as random bytes, so it counted as missing audio.
An MP3 stream's size is hidden from the decoder, to which a partial last frame was then a read error.

## Fix

Text, or a truncated metadata chunk, is dropped if it does not continue the audio. That excludes audio that is itself printable.
The partial frame is padded, and the clip is `incomplete`.

## Test

`test_text_after_the_audio_is_not_missing_audio`, `test_mp3_stream_that_ends_inside_a_frame_is_incomplete`.
