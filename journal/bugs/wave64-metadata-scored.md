# Metadata after Wave64 audio was scored as audio

**Found by** an independent test of the files that users supply.

**Symptom.** With `predict` on 40 clips, a `list` chunk or a tag after 16-bit audio moved scores by up to 0.17 without a warning, and made the float clips unreadable.
A summary chunk made all 40 uncertain, and changed 17 labels of ADPCM clips.

**Cause.** libsndfile decodes Wave64, and G.72x in AU, to the end of the file, whatever the declared size. The GUID of a summary chunk does not start with a name, so it was not recognized as a chunk.

**Fix.** The decoder sees these formats only up to the declared end, and the hidden bytes are searched for another file. A GUID with Wave64's common suffix starts a chunk.

**Cost.** If a header is stale by one 8-bit sample, that sample counts as a pad byte.

**Test.** `test_a_wave64_metadata_chunk_is_not_audio`.
