# 8-bit audio with a DC offset was taken for text after a stale header

**Found by** an independent test of the fix in [trailer-decoded-as-adpcm.md](trailer-decoded-as-adpcm.md), which caused it.

**Symptom.** A recorder with an offset of 2% or more had not updated its header. `predict` scored only the declared part as `incomplete`, or refused it as too short.

**Cause.** Every byte of such PCM, A-law or µ-law audio is printable, and text at the audio's level counts as missing.

**Fix.** The bytes after the declared end are audio if those before it are ASCII too, and contain nearly all of their values.
A fixed share of 2% new values was tried first, and refused 28 of 40 clips whose header declared 96 samples.

**Cost.** On a new seed, 147 of 3,360 stale files are whole again. 17 whose headers lack only a few dozen samples stay `incomplete`.
**Open:** 4 of 2,480 files with appended text are scored with it again, since its characters are the audio's values (`test_digits_after_audio_with_their_values_are_not_scored`).

**Test.** `test_8_bit_audio_with_a_dc_offset_and_a_stale_header_is_complete`.
