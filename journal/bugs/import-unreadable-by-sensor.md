# The sensor could not read what root had imported

**Found by** an independent test of the clients, by reading.

**Symptom.** `sensor import` as root succeeded, but the sensor's user could not open a copy of a file with mode 0600. With umask 077, neither could it open the stamp file or the new directories.
The sensor logs and skips an unreadable clip, and takes a clip with an unreadable stamp for a new recording.

**Cause.** The copy had the source's mode, the rest had the umask's, and all had the importer as their owner.

**Options.** A warning leaves the import without effect. Mode 0644 would publish private audio.

**Fix.** The import's files and directories get the owner and group of the recordings directory, as far as the importer can assign them, and both may read them. Nobody else gains access.
The first fix also opened the files to all users if root owned a readable directory, and to the importer's own group if it could not assign the directory's. A test of that fix showed both exposing private audio (`lets_nobody_else_read`).
Directories behind a symbolic link keep the importer's owner and umask, which is open (`behind_a_symbolic_link`). A stamp gets its access before its clip appears. Repeating an earlier import repairs the access to its copies. A clip that was already in the directory keeps its own.

**Cost.** A few system calls for each clip.

**Test.** `test_the_owner_and_group_of_the_recordings_can_read_an_import_of_private_files`.
