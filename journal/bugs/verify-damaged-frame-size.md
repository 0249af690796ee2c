# `verify` skipped the records after a damaged size

**Found by** reading the code, in an independent test of the clients.

**Symptom.** One flipped bit in a frame's size hid the rest of that file. The file's length was unchanged, so no check noticed.

**Cause.** The checksum covers only the record. A size beyond the end of the file looked like the partial last frame of a killed process.

**Fix.** A frame is partial only if the remaining bytes neither match its checksum nor contain a later valid frame. Otherwise `verify` exits
with 2 and names the offset. A checksum of the size would have changed the format.

**Cost.** None.

**Test.** `test_damaged_frame_size_hides_no_later_record`. The property test now requires an error for every flipped byte, and another test
cuts a file at every length.
