# Sensor keys that the cloud cannot read

## Problem

Each cloud bundle held the fleet secret, from which the leader derived every gateway's pair keys. One stolen bundle or disk image gave
the key of every present and future sensor. `nodes replace` copied the same secret into the new bundle, so the only remedy was to
visit 200,000 sensors.

## Options

Stored sensors must keep working, and they derive a pair key from their secret and the gateway's generation. Only the last option was built.

| Option | Why not |
|---|---|
| Encrypt the secret with the node's key | That key is in the same bundle |
| 2-of-3 shares, combined in memory | The stolen TLS key can ask a peer for the second share, and every running node has the secret |
| One master key per gateway, from which it derives its sensors' keys | No table, but a sensor cannot derive the next generation's key, so replacing a gateway means visiting its sensors |
| Static X25519 between sensor and gateway | It changes every sensor's keys and firmware, adds a certified key to the radio, and still needs a table of public keys |
| **The authority encrypts the pair keys, and the log carries them** | Chosen |

## Choice

Each generation of a gateway has a wrapping key, derived from the fleet secret. The log holds it sealed to the gateway's node key, and
the pair keys encrypted under it. Only the enrolling command seals a wrapping key, and it generated that node key itself. No later
command takes a public key from the cloud, so an impostor cannot have keys sealed to its own.

- The Ed25519 node key doubles as the X25519 key. A separate key file would break rotation by copying `node.key` and `node.crt`, and
  existing gateways have none.
- CTR mode adds no tag per key. The log's hashes and TLS give integrity, and the counter binds a key to its sensor and key generation.
- A sensor needs a new bundle whenever a gateway needs a new key for it. Writing bundles therefore uploads whatever keys are missing,
  which also completes an interrupted command. A gateway's keys are part of its enrollment.
- An upgraded cluster has no table. Its leader still has the secret, and seals each gateway's keys to the key of its TLS session. At
  first the operator had to delete the file, because a backup from before the upgrade has no table. Now each node saves the complete
  table beside the secret, then deletes the secret, and a leader fills a restored log from that copy. A gateway that never connects
  keeps the secret in place until it is revoked or replaced; `status` names it.

## Cost

The table has 24 bytes per sensor and gateway: 9.6 MB for 200,000 sensors, in the genesis, each backup and each catch-up. It is
rewritten by commands that add keys, never by a round. An assignment grows from 20 to 22 bytes per sensor. The leader no longer derives
keys, so the code that sliced that work between heartbeats is gone.

A secret that was stolen before the upgrade stays valid.
