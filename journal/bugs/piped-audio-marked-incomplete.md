# Whole files from a pipe were `incomplete`

**Found by** an independent test of the files that users supply.

**Symptom.** FFmpeg's IMA ADPCM in AIFF, and SoX's Wave64 and CAF, were `incomplete` if written to a pipe. 0.2.0 scored the Wave64 headers as audio.

**Cause.** The AIFF file declares 0 bytes, which counted as the decoded share. SoX's library writes the header twice before the audio and once after it.

**Fix.** IMA ADPCM without a length counts as decoded to its end. With all three headers, the decoder gets the second one and the audio; without the last, the clip stays `incomplete`.

**Cost.** A truncated AIFF stream cannot be recognized, like a WAV stream.

**Test.** `test_streamed_ima_adpcm_in_aiff_is_complete`, `test_repeated_headers_of_a_streamed_file_are_not_audio`.
