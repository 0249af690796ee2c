# A gateway's old machine counted in a restore if no list named its replacement

## Found

An independent test of the restore replaced one of three gateways while another was down. After the loss of the cloud disks, that one and the old machine were a quorum.
Version 3 was followed by 2, a revocation was lost, and the replaced key was enrolled again.

## Cause

The list follows the commit, which disconnects the old machine. It had witnessed the replacement, but the header did not say so.

## Fix

The manifest, and so every later header, names the last replaced gateway and its generation. A restore ends the session of an older key that its highest header names.
Naming it only in the replacement's own header was tried first: a witness can have a later header and still lack the list.

## Cost

A few bytes per header. If the replacement was proposed but not committed, the restore does without that gateway. Earlier replacements are known only from the lists.

## Test

`test_header_of_a_replacement_excludes_the_old_machine_although_no_list_names_it`, and `REPLACED_KEY` in `spec/restore.pml`.
