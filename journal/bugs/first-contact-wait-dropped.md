# An immediate command dropped the wait for first contacts

**Found by** reading the code, while shortening the first schedule.

**Symptom.** A command with `--now` during round 1 opened a round of one period, although most sensors were not yet switched on. Attackers who had made contact first could then have had up to 30% of the next rounds' answers.

**Cause.** A new version inherited only a wait for sleeping sensors, and round 1's was not marked as one.

**Fix.** Where the first contacts take 30 minutes or more, the next round inherits the rest of their time. A shorter wait is still dropped, and only P4 then protects the rounds.

**Test.** `test_immediate_command_keeps_the_rest_of_the_wait_for_the_first_contacts`.
