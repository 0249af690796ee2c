# A wide row exhausted the memory, and users' text reached the terminal

**Found by** an independent test of the guards.

**Symptoms.** A fleet file with one row of 250 MiB of commas ended in `MemoryError`, and one of empty lines took over 40 s. `alarms --csv` printed a dispatcher's ESC, and the JSON outputs U+009B.

**Causes.** Only a file's size and its rows with values were limited. CSV escaped nothing, and JSON only the characters below 0x20.

**Fix.** A row has at most 2²² characters, also over several lines, and a file 16,000,000 lines. Both outputs escape every control character; for JSON that changes no value.

**Tests.** `tests/cli/test_users_text.py`.
