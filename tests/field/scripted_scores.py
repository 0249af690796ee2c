"""The scores of a fleet under releases of a chosen accuracy, for the tests of stages."""

import numpy as np
from scipy.special import ndtri

from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource

NIGHT_COUNT, CLIPS_PER_NIGHT = 8, 4
# Standard deviations of a clip's margin: by site and by clip, common to all releases and of each one
SITE_DEVIATION, CLIP_DEVIATION, OWN_SITE_DEVIATION, OWN_CLIP_DEVIATION = 0.5, 0.7, 0.2, 0.35
MARGIN_DEVIATION = np.linalg.norm([SITE_DEVIATION, CLIP_DEVIATION, OWN_SITE_DEVIATION, OWN_CLIP_DEVIATION])


class ScriptedScores:
    """Every third sensor hears a leak on all nights. A random tenth of the sensors are `liars`."""

    def __init__(self, sensor_count, seed):
        self._rng, self._shape = np.random.default_rng(seed), (sensor_count, NIGHT_COUNT, CLIPS_PER_NIGHT)
        self.has_leak = np.arange(sensor_count) % 3 == 0
        self.liars = self._rng.permutation(sensor_count)[: sensor_count // 10]
        self._margins = self._draw_margins(SITE_DEVIATION, CLIP_DEVIATION)

    def _draw_margins(self, site_deviation, clip_deviation):
        sites = self._rng.normal(0, site_deviation, (self._shape[0], 1, 1))
        return sites + self._rng.normal(0, clip_deviation, self._shape)

    def draw_release(self, accuracy):
        """Return each night's positive clips, int[sensor, night], at a balanced `accuracy` in percent."""
        margins = self._margins + self._draw_margins(OWN_SITE_DEVIATION, OWN_CLIP_DEVIATION)
        is_correct = margins + MARGIN_DEVIATION * ndtri(accuracy / 100) > 0
        return (is_correct == self.has_leak[:, None, None]).sum(axis=2)

    def add_lies(self, positive_counts, is_correct):
        """Return a copy in which the liars classify all of their clips correctly, or none."""
        counts = positive_counts.copy()
        counts[self.liars] = CLIPS_PER_NIGHT * (self.has_leak[self.liars, None] == is_correct)
        return counts


def create_batches(positive_counts, first_night_s, revision=0):
    """Return one sensor's imported nights."""
    return [
        Batch(
            BatchSource.IMPORT_WITH_ALARMS,
            *(UNKNOWN_STAMP, UNKNOWN_STAMP, CLIPS_PER_NIGHT),
            *[first_night_s + night * 86400] * 2,
            152 if 2 * count > CLIPS_PER_NIGHT else 104,
            count,
            revision=revision,
        )
        for night, count in enumerate(positive_counts.tolist())
    ]
