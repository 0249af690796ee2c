from dataclasses import replace

import msgspec
import pytest

from maskvote.aggregation import reports, rounds, sampling
from maskvote.aggregation.quantization import quantize_vector
from tests.aggregation.round_harness import SyntheticFleet


@pytest.mark.parametrize("change", ["none", "omitted district", "fewer voters"])
def test_decoding_tallies_on_arrival_does_not_change_the_decision(monkeypatch, change):
    monkeypatch.setattr(sampling, "SAMPLE_SIZE", 60)
    monkeypatch.setattr(reports, "CHUNK_ROW_COUNT", 50)
    fleet = SyntheticFleet([1, 70, 30, 5, 30, 45, 30])
    fleet.run_round(fleet.draw_expected_votes())
    passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))
    context = (fleet.settings, fleet.state, passes.plan, passes.probes)
    decoder = rounds.TallyDecoder(*context, passes.voters, fleet.sensor_districts)
    for district in (5, 0, 1, 6):
        decoder.add_tally(district, passes.tallies[district])
    for district in (1, 3):  # Reports that the leader got, but does not use.
        scores = b"\x7f" * len(passes.tallies[district].scores)
        decoder.add_tally(district, rounds.DistrictTally(quantize_vector(fleet.draw_direction()), scores))
    if change == "omitted district":
        del passes.tallies[5]
    elif change == "fewer voters":
        tally = msgspec.structs.replace(passes.tallies[5], scores=passes.tallies[5].scores[8:])
        passes = replace(
            passes, tallies=passes.tallies | {5: tally}, voters=passes.voters | {5: passes.voters[5][1:]}
        )
    arguments = (*context, passes.tallies, passes.voters, fleet.sensor_districts, fleet.trusted)
    assert rounds.decide_round(*arguments, decoder) == rounds.decide_round(*arguments)
