# Under 64 frames of padding were scored as audio

**Found by** an independent test of the files that users supply.

**Symptom.** A few 0x00 or 0xFF bytes after PCM audio moved the score by up to 0.08.

**Cause.** So few frames have no reliable level, so they counted as audio after a stale header. libsndfile also decodes Wave64's alignment bytes.

**Fix.** Up to 64 KiB of only 0x00 or only 0xFF after the declared audio are padding. A mix of both is not: it can be very quiet audio.

**Cost.** After a stale header, a remainder of digital silence is dropped, however short.

**Test.** `test_short_padding_is_not_audio`, `test_padding_of_any_length_is_dropped`.
