# One sensor's conflicting votes made its neighbors' votes only `received`

**Found by** reading the code, and confirmed by an independent test of sensors and gateways.

**Symptom.** A sensor gave its two gateways different votes, and kept repeating one. On a healthy link, its neighbors then got `received`, and each
spent radio time on a second copy.

**Cause.** The repeated vote waited for a confirmation that the partner never sends. Its timeout marked the partner as lagging, for the whole district.

**Fix.** A gateway remembers the sensors for which a checksum or a copy from its partner differs, and answers those with `received` at once. It costs nothing.

**Test.** `test_conflicting_vote_does_not_mark_the_partner_as_lagging`.
