# MP3 in WAV was scored on a fragment, or marked although whole

**Found by** an independent test of the readers.

**Symptom.** Of 3 s that FFmpeg encoded at a variable bit rate, as little as 0.6 s were scored, without a mark, as in 0.2.0. At a constant bit rate, whole files could be `incomplete`.

**Cause.** The stream has no length frame, so libsndfile estimates the length from the first frame's bit rate, and stops there.

**Fix.** The decoder gets only the data chunk, as a plain MP3 stream whose size is hidden.

**Cost.** The `fact` chunk no longer trims the last frame: up to 0.04 s more are read, which moved a score by 0.17.

**Test.** `test_mp3_in_wav_is_read_to_its_end`.
