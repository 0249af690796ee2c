# A trailer was decoded as ADPCM

**Found by** an independent test of the readers' fixes.

**Symptom.** Text or erased flash after an ADPCM WAV moved scores by up to 10.6, and text after mu-law made it `incomplete`. All 40 clips became uncertain.

**Cause.** Unknown bytes after compressed audio were taken for a stale header's audio. Text was dropped only from samples of over 8 bits.

**Fix.** ADPCM ends at its declared size if only text or padding follows. Text after 8-bit audio is dropped unless that audio is printable too.
Dropping text even where its level continues the audio was tried and undone: it silently cut 20 more of 6,000 seeded stale files, 18 of them 16-bit AU.

A later test found text and padding still decoded after GSM, G.72x and NMS ADPCM, and in Wave64, which changed up to 20 of 40 labels. All of these now end at their declared size too.
Text of 8 or more frames at the level of PCM audio may be audio, so it is not scored and the clip is `incomplete`. Fewer frames, such as a line ending, stay in the clip.

**Cost.** Of 3,032 seeded files with a stale header, half of them with a DC offset of 0.3, 69 that were read whole are now `incomplete`.
Of 1,467 with appended text, 1 is scored with it, for 7 frames; it was 494.

**Test.** `test_a_trailer_does_not_change_compressed_audio`, `test_printable_8_bit_audio_after_a_stale_header_is_not_dropped_as_text`.
For the later cases: `test_text_trailer_is_never_scored_as_audio`, `test_text_tags_and_padding_are_not_decoded_by_any_codec`, `test_text_at_the_level_of_printable_8_bit_audio_is_not_scored`.
