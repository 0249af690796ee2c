# The planned time for first contacts overloads the channel

**Found by** an independent test of the early fetch. The bug was never released.

**Symptom.** The plan counted an [early fetch](../early-fetch.md) for sensors that need a challenge, in two ways:

- `init --cohort-size 8000` of 8,000 sensors in 4 districts planned 16 minutes at "7.4%" of a gateway's time. Every sensor was invited, so the replies needed about 11%, of a duty cycle of 10%.
- A sensor with one recorded clip sends a hello, as does a sensor of 0.4.0. Two districts of 25,000 such sensors [collapsed their channels](../early-fetch.md#the-shorter-time-for-first-contacts-was-withdrawn) in the planned 3.4 h.

**Cause.** The planner predicted the share of early fetches from the labels and the default cohort size. It ignored the configured cohort, and cannot know the sensors' clips or software. The simulator's unlabelled sensors report no clips, so no run showed it.

**Fix.** Passing the configured cohort fixed only the first case, so the prediction is deleted. The plan counts a challenge for every sensor, as in 0.4.0.

**Cost.** A fleet with few labels takes 1.6 times as long to switch on: 5.4 h in place of 3.4 h for districts of 25,000. The plan overstates a sensor's radio time by up to 0.044 s.

**Test.** `test_the_first_contacts_fit_if_every_unlabelled_sensor_needs_a_challenge`.
