# A contact that was dated in the future hid a dead sensor

**Found by** an independent test of the figures that operators see.

**Symptom.** Two cloud clocks were 30 days ahead during a sensor's last wake, and were then corrected. After 108 hours `alarms` did not list the sensor. Without the error it was `silent` after 54 hours.

**Cause.** `silent` compared the contact's and the latest night's dates with the present, and both were in the future. Only a restart of the cloud node or the gateway limited the contact's date.

**Fix.** Each cloud node notes on its duration clock when each contact arrived. A contact whose date is over a minute after its arrival counts from the arrival.
The stored row stays, since the step back may be the error.

**Cost.** 8 bytes of memory per sensor. A restart of the node or the gateway starts those 2 days again.

**Test.** `test_a_contact_while_the_cloud_clocks_were_ahead_does_not_delay_silent`.
