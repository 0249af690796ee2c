# A label import's retry on the next day was called another command

**Found by** an independent test of the operator's tools.

**Symptom.** A file had a row that ends in 2099. Its import committed. The same command with the same `--command-id` was refused on the next day, as belonging to another command.

**Cause.** Such a row applies up to today, so the retry asks for one more day. Calling it done would report labels as applied that are not.

**Fix.** The refusal stays. It now says that the earlier command has committed, and that the other arguments need a new ID, so the operator learns what a retry asks for.

**Test.** `test_command_that_the_worker_decodes_applies_once`.
