# Text after an odd number of audio bytes made a clip `incomplete`

**Found by** an independent test of the files that users supply.

**Symptom.** A 24-bit or µ-law mono WAV file with an odd frame count and a text trailer was `incomplete`; 0.2.0 scored it as certain.

**Cause.** The chunk's pad byte precedes the trailer, which then did not match as text.

**Fix.** The pad byte is skipped.

**Cost.** None.

**Test.** `test_text_after_the_pad_byte_of_an_odd_chunk_is_not_missing_audio`.
