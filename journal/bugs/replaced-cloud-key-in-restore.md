# A replaced cloud key still counted in a restore

**Found by** an independent test of the operator's tools, by reading. A test of the log then reproduced it.

**Symptom.** A gateway that showed a header signed with a stolen, long-replaced cloud key chose the restore's index and its witnesses.

**Cause.** Headers were compared with the node's own key set, which on an empty disk is the genesis's.

**Fix.** A header above the backup's position needs at least the backup's key set. For a key that was replaced after the backup, the lost entries have
true headers too. The restore therefore keeps each signer's highest header, and ignores those whose signer the newest key set among them lacks: a true one is below the header that has
that set. A lying gateway can attach the new set to an old header, though, and so hide a true highest one. If an ignored header ranks highest, the restore skips
2^20 indexes, as an override does, so that none is reused, and it still needs a quorum of that header's witnesses.

**Failed attempt.** Without those witnesses, the model checker found a second restore that never hears of the first, and goes back below its index.

**Invented witnesses.** Such a forged header can name witnesses that do not exist, and the restore then waited until the lying gateway was disconnected, unless a quorum showed the key's replacement.
One gateway's word was not enough, because no signature tied a key set to a header. A header now signs the generation of the key set that its signer had committed. The replaced key has no true header above such a one,
so a single copy disproves the forgery. Signing the key set that a restore has only learned from the operator would prove nothing: its first header has index 0.
The model is unchanged, since the rule ignores only headers that no cloud node has signed. A verifier tries the attached generation first, and then the lower ones, so an invalid header costs one check per replacement.
A field for it was tried first. Its one byte made a district on 2.5 kbit/s miss a second round in 2 of 8 seeds of `test_district_with_two_lines_slower_than_all_others_is_omitted_at_most_once`, so that limit has no margin.

If no gateway that answers has a header from after the replacement, the forged one equals a true header of a log that had other gateways, and the restore must wait for those.

**Tests.** `test_header_of_a_replaced_key_does_not_count`, `test_a_forged_header_with_invented_witnesses_does_not_block_a_restore`; `FORGED_HEADER` and `HIDDEN_HEADER` in `spec/restore.pml`.
