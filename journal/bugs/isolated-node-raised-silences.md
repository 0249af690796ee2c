# A cloud node that was cut off declared the whole fleet silent

**Found by** an independent test of the core.

**Symptom.** After three days without links, every sensor had a `silent` alarm and its end in all nodes' histories, although the other two nodes had
heard it daily.

**Cause.** A district counted as reported from its gateway's first complete upload on, even after that session had closed.

**Fix.** A node without current reports needs an open, drained session with the district's gateway.

**Cost.** A lone node raises no silence for a district whose gateway it does not hear.

**Test.** `tests/field/test_isolated_nodes.py`.
