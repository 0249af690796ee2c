# A node with an old log refused a replaced cloud node for good

**Found by** the design of provisional certificates, which left it open. The deterministic simulation reproduced it.

**Symptom.** `nodes replace cloud-2` committed after its timeout and was never repeated. When cloud-0 later lost its disk while cloud-1 was down, two running
cloud nodes committed nothing. A gateway that had missed the replacement refused cloud-2 for as long as that one led.

**Cause.** A provisional certificate is accepted only if the node's own records list its key, and those could come only from the refused node.

**Fix.** Gateways now send the cloud nodes' records of their assignment, as cloud nodes did. A node also accepts a later key that one cloud node lists, or most
of the gateways. Accepting any provisional certificate until a node has caught up was rejected, since a bundle whose command never committed would then work.

**Cost.** One short message per session and assignment, once a cloud node has been replaced.

**Test.** `tests/cloud/test_provisional_nodes.py`.
