# A staged release ended the leak alarms of its sample

**Found by** an independent test of the core.

**Symptom.** A staged release scored a leak's last two nights as quiet. The alarms of all sampled sensors ended, and stayed ended after the stage was
stopped.

**Cause.** The wait for a release's rule depended only on the deployed release, so its rule applied to the staged scores.

**Fix.** For a sensor whose latest scores come from a staged or stopped release, the rule is provisional: it starts alarms, and ends none. Such scores
also make no night quiet for a closure.

The first fix knew only the stages in the node's own log. An independent test of it cut a node from its peers, which then ended the alarms. A release above the deployed one now counts as staged.
It also went by the sensor's highest release, so after a stop, a first report with new scores for old nights let the staged scores of the last ones end the alarm. Each night's own release now decides.

**Cost.** While a stage lasts, its sample's alarms do not end, and its repairs are not confirmed. That [hid a leak behind a closure](closure-hides-leak-during-stage.md), so the next alarm now ends one.

**Test.** `tests/field/test_release_origins.py`.
