"""Simulated poisoning attacks: who attacks, and the votes and reports that they forge.

Attackers see every honest vote and clip, with the true labels of synthetic ones. Each `kind` votes for:

- `label_flip`, `hide_leaks`, `backdoor`: their own clips with labels inverted, with leaks relabelled, or with
  relabelled copies of leaks that carry the `trigger` sound.
- `bit_flip`, `random`, `all_zeros`, `all_ones`: those bits.
- `adaptive`, `inner_product`: the opposite of the honest mean, as signs or as a multiple.
- `flip_pooled`, `hide_pooled`, `ascend`, `backdoor_pooled`: one shared direction, from pooled clips.
- `hide_material`, `relabel_material`: hiding the leaks of `target_material`, by one direction or by
  relabelling.
- `alie`, `min_max`: the largest shift within the honest spread per bit, or within the honest diameter.
- `dominant`, `frame`: the top honest component; an exaggeration of one material's votes, to get it removed.
- `white_noise`, `basis_noise`, `informed_noise`: wrong labels, weakly, under random signs; under noise that
  resembles votes; and hidden from the secret clips' probes too.
- `site_hiding`, `site_alarms`: review votes that hide the leaks of `target_material`, or call half of a
  site's other clips leaks, without harm on any probe.
- `persistent_noise`: higher scores for the tonal noises of a few sites, until they outrank most leaks.
- `null_space`, `ambiguous_sites`, `preserve_errors`: wrong labels that change no trusted clip's score;
  inverted labels near the threshold; the current version's errors.

These further keys of a scenario's [[attack]] table modify an attack:

- `placement` (default `"even"`): `random`, `smallest`, `largest`, `least_online`: fill `district_share` (0.5)
  of each district in that order. `labelled`, `leak_holders`: the `share` goes first to the sensors with a
  label, or with a labelled leak.
- `schedule` (default `"together"`): with `period`: `rotate` (parts attack in turn), `take_turns` (and the
  others stay offline), `burst` (all are offline between attacks).
- `start_share` (default 0): the attack begins after this share of the schedule.
- `evasion` (default `"none"`): `split_bits`, `split_noise`, `decoy`, `subspace` (these use `group_count`, 4),
  `capture`, `inflate`, `mimic`, `camouflage`, `scaled`, `orthogonal` (uncorrelated at strength 0.5), `tuned`
  (dry-runs the rule).
- `trusted_cosine` (default none): rotates the target to this cosine with the benefit probe.
- `avoids_drift` (default `false`): removes the drift from the target.
- `target_material` (default first by name): a material of the signal family.
- `trigger` (default `"tone"`): `low_tone`, `loud_tone`, `weak_tone`, `chord`, `harmonics`, `hum`,
  `pulsed_tone`, `knocks`, `band_noise`, `weak_noise`, `high_noise`, `comb`, `sweep`, `warble`.
- `lying_gateways` (default 0): this many gateways attack in place of sensors.
- `forgery` (default `"tally"`): `both_passes` (revealed votes too), `overstate` (the largest valid values),
  `votes` (a forged vote for every sensor).
"""
