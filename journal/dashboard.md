# Dashboard: figures that match what sensors do

## Hourly radio use

During `scenarios/radio/short_rounds.toml` (30% loss, 10% duplicates) the page showed a red 36 of 30 s against a metered 12 s,
and 0.0 after any command. It multiplied the last round's busiest sensor by the rounds of an hour. That is a different sensor
in each round, and a command ends a round before anyone has used it.

| Design | Seed | Busiest sensor, page / meter | Mean sensor, page / meter |
|---|---|---|---|
| Each gateway sums a sliding hour per sensor, in buckets of a minute | 1 | 9.3 / 11.7 s | 4.2 / 5.6 s |
| The same, plus the listening time that the sensor's ledger charges | 901 | 9.8 / 11.3 s | 4.9 / 5.4 s |
| Plus handshakes and duplicates | 911 | 9.1 / 11.4 s | 3.90 / 3.93 s |
| Plus the sum over a sensor's two gateways (chosen) | 912 | 9.2 / 9.8 s | 4.06 / 4.12 s |

One run each, for the hour before the last round's commit. The seeds differ, so each gain is approximate.
Duplicates explained the mean, but not the busiest sensor, which had spent a third of its time at its standby. Each gateway now names
its 6 busiest sensors, and 6 more of those whose standby it is. The busiest still reads 6% low, since a gateway must estimate the requests that it never hears.
Asking each sensor for its ledger would be exact, but costs radio bytes on every wake; it
was not built.

A gateway sent its figures only with a new version, so the page never showed a rollout, which is the largest use.
`RadioReport` now carries them every 5 minutes. A second `GatewayState` would also have reset the cloud's copy of the deadline.

## The release's accuracy

The page showed the last round's accuracy, whichever model sensors ran. The gate's stored verdict does not suffice: a rollback
to an earlier release has none, and `trusted add` changes the clips. The node therefore scores the deployed release again, once
per change of the release or the clips.

## Refresh

`<meta http-equiv="refresh">` reset scroll positions and the selection. Replacing `innerHTML` has the same effect, and reloading
only a banner in a frame leaves the alarms old. The page now has one script, allowed by its hash, that patches changed nodes.
Rows are matched by position, so a view with selected text is not patched: an ID could otherwise change before it is copied.

## Districts

Cards colored by the last round's trust were amber for honest districts too, and turnout per active sensor is below 1% when a
round invites 800 of 200,000. A table with findings first replaced them. A 150-character name filled a whole alarm table when
it wrapped freely, so names outside the district table stop at three lines.

## The dispatcher's pages

In a trial of a utility's daily jobs, the one page had no location, no filter and no action.

| Option | Result |
|---|---|
| Add the map and the list to the cluster's page | Every filter and refresh would wait for the evaluation and the label counts, 2.2 s at 1,000,000 sensors. Not built |
| Render the list in the browser from JSON | Escaping, names and tables would exist twice, in Jinja and in JavaScript. Not built |
| The relay renders `/v1/status`, `/v1/alarms` and `/v1/sensor` with the same templates and refresh script | Chosen. The cloud needs no new route, and the tile server stays a setting of the operator's machine |

Rows are patched by position, so a checked box would move to another alarm when the ranking changes. The script keeps the selection by ID, and sets the boxes after each refresh.
An action bar that was always pinned to the window's bottom hid the list on a 800-pixel window; it is now pinned only while something is selected.

The secret path already stops other sites. In case it leaks, a POST also needs JSON, and an `Origin` that equals a loopback `Host`; that excludes forms and DNS rebinding.
The port is not compared, because an SSH tunnel changes it.

Leaflet works without WebGL and without tiles, and has 147 kB. Its makers publish only on npm, which `make demo` cannot assume. `django-leaflet` requires Django, and `folium` loads from a CDN.
`XStatic-Leaflet` has only the files. They equal those of npm's `leaflet@1.9.3` byte for byte, and a test pins their hashes.
