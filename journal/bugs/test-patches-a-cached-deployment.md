# A test passed or failed by the order of the tests

**Found by** continuous integration, on a commit that had passed in a fresh clone.

**Symptom.** `test_sensors_can_decode_a_version_that_starts_from_an_adopted_release` failed its own precondition: its network had no unvoted layer.

**Cause.** The test changes the network, and must therefore bypass the cache of `create_deployment`. It replaced that function in its own module, but the harness had imported it by name.
If an earlier test of the same worker had filled the cache, the test got the ordinary network. Otherwise it passed, and left its own network in the cache for later tests.

**Fix.** The test replaces the harness's name, as four similar tests do.
A comparison of all patched names with the code behind each cached function found one more case: a test of the pretraining filled the cache of `load_genesis` after a patch. It now reads that first.

**Test.** `pytest tests/cloud/test_restore_without_release.py tests/cloud/test_adopted_release_source.py`, in that order, failed twice before the fix.
