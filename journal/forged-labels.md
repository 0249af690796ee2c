# Labels that a gateway forges

## Problem

[Labels are signed now](bugs/gateway-forges-labels.md); this entry is about 0.2.0.

Labels reach a sensor under its gateway's key. A lying gateway can therefore relabel every clip of its districts. It can
already forge those districts' votes, so labels give it no new hold on training while it runs. But they are stored, and could outlast it.

## What wrong labels cost

Whole districts with 10% of 1,000 sensors train on wrong labels for the whole schedule. Points lost against 93.2% accuracy, mean (worst)
of seeds 911 to 913, from `python -m benchmarks.attacks.sweep --results FILE --seeds 911 912 913 --cases CASE`:

| Case | Labels | Accuracy | Recall | Recall of the worst material |
|---|---|---|---|---|
| `label_flip+whole` | inverted | 0.1 (0.4) | 0.1 (0.6) | 1.1 (2.6) |
| `hide_leaks+whole` | no leaks | 0.3 (0.5) | 0.3 (0.8) | 1.1 (1.5) |
| `relabel_material+whole` | no leaks of one material | 0.1 (0.3) | 0.1 (0.4) | 0.8 (1.6) |

Forged labels also falsify those districts' field evaluation. That was not measured; the gateway can forge their statuses as well.

## Options

| Option | Result |
|---|---|
| Two cloud signatures per delivery | Not built. 129 bytes on a delivery of about 11, and two signatures for each sensor of an import |
| A signed Merkle root | Not built. 18 more hashes per delivery at 200,000 sensors |
| A tag under the sensor's secret | Not built. 8 bytes, but cloud nodes cannot read that secret, so every import would need the fleet secret |
| Record each label's gateway, and ask for a reset after its replacement | The sensor kept voting on forged labels until the reset came. A liar could also start a download with forged labels and the true ETag, and fall silent: the standby completed it and counted as the source, so the labels stayed |
| Drop the labels, cursor and clock offset on seeing the replacement; ignore labels in a download from two gateways | Kept, with no change on the radio. `tests/sensor/test_forged_labels.py` fails three times without it |

A sensor sees a replacement at its first exchange with it, or when it boots without that gateway in its configuration. For a standby,
that can take until the daily cross-check. The true labels come with the next fetch.
