# A restarted gateway replaces a download by windows beyond the deadline (open)

**Found by** the second run of the [metered fleet](../promise-check.md#the-metered-hour).

**Symptom.** Ten of 48 sensors got a release or rollback after 273 to 338 s, against a longest sleep of 262 s.

**Cause.** A gateway dates a release only if it sees it arrive. After a restart it takes the deadline for passed, and then gives a polling sensor three windows in place of the download, even just before the real deadline.
The three sensors that were traced listened to none of them, probably because their ledgers were beyond the 40% that listening may fill, and downloaded the release afterwards. The excess is at most about four window intervals.

**Not fixed, and no fix has been tried.** The cloud could send the release's age, or a gateway that lacks it could serve the download. A sensor that cannot afford to listen should not prefer a broadcast either.

**Test.** `test_a_restarted_gateway_announces_no_window_beyond_the_deadline` is an expected failure. The test before it is the same without the restart.
