"""The street network: junctions, pipes, districts, sensors, and the paths of sound along the pipes."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

ORIGIN_DEGREES = (52.2, -1.5)
METERS_PER_DEGREE = (111_270.0, 68_370.0)  # of latitude and longitude, on WGS 84 at ORIGIN_DEGREES
SENSORS_PER_DISTRICT, JUNCTIONS_PER_SENSOR = 100, 2
BLOCK_LENGTHS_M = (55, 125)
ABSENT_PIPE_SHARE, OTHER_MATERIAL_SHARE = 0.15, 0.25
JUNCTION_LOSS_DB = 3.0  # A tee of three equal pipes transmits 2/3 of the amplitude, which is 3.5 dB.
ROUTING_FREQUENCY_KHZ, MAX_ROUTING_LOSS_DB = 0.2, 45.0


@dataclass(frozen=True)
class Material:
    name: str  # as in the `field` family, whose jet peak and loss it has
    jet_peak_hz: float
    loss_db_per_m_per_khz: float
    district_share: float
    sensor_weight: float  # relative density of sensors per junction


MATERIALS = (
    Material("cast_iron", 620.0, 0.10, 0.35, 1.0),
    Material("ductile_iron", 450.0, 0.16, 0.30, 1.2),
    Material("pvc", 170.0, 0.9, 0.20, 3.0),
    Material("polyethylene", 110.0, 1.8, 0.15, 4.0),
)


@dataclass(frozen=True)
class SoundPath:
    """The path of least loss from a source to one sensor."""

    sensor: int
    distance_m: float
    loss_db_per_khz: float
    junction_loss_db: float


@dataclass(frozen=True, eq=False)
class Streets:
    junction_positions_m: np.ndarray  # float[junction, 2]: north and east of ORIGIN_DEGREES
    junction_districts: np.ndarray
    pipe_junctions: np.ndarray  # int[pipe, 2]; both are in one district, since boundary valves are closed
    pipe_materials: np.ndarray  # indexes of MATERIALS
    sensor_junctions: np.ndarray
    sensor_pipes: np.ndarray  # the pipe whose valve carries the sensor

    @property
    def sensor_districts(self):
        return self.junction_districts[self.sensor_junctions]

    @property
    def district_count(self):
        return int(self.junction_districts.max()) + 1

    @property
    def sensor_positions_m(self):
        return self.junction_positions_m[self.sensor_junctions]

    @property
    def sensor_positions_degrees(self):
        """float[sensor, 2]: WGS 84 latitude and longitude."""
        return ORIGIN_DEGREES + self.sensor_positions_m / METERS_PER_DEGREE

    @cached_property
    def sensor_materials(self):
        return [MATERIALS[index].name for index in self.pipe_materials[self.sensor_pipes]]

    @cached_property
    def pipe_lengths_m(self):
        return np.linalg.norm(np.diff(self.junction_positions_m[self.pipe_junctions], axis=1)[:, 0], axis=1)

    @cached_property
    def _pipe_losses_db_per_khz(self):
        losses = np.array([material.loss_db_per_m_per_khz for material in MATERIALS])
        return losses[self.pipe_materials] * self.pipe_lengths_m

    @cached_property
    def _loss_graph(self):
        weights = self._pipe_losses_db_per_khz * ROUTING_FREQUENCY_KHZ + JUNCTION_LOSS_DB
        starts, ends = self.pipe_junctions.T.astype(np.int32)
        shape = (len(self.junction_districts),) * 2
        return csr_array((np.tile(weights, 2), (np.r_[starts, ends], np.r_[ends, starts])), shape)

    @cached_property
    def _pipes_by_junctions(self):
        return {frozenset(pair): pipe for pipe, pair in enumerate(self.pipe_junctions.tolist())}

    def find_paths(self, pipe, fraction):
        """Return the SoundPaths from the point at `fraction` of `pipe`'s length to the sensors in range."""
        ends, fractions = self.pipe_junctions[pipe], np.array([fraction, 1 - fraction])
        losses_db, predecessors = dijkstra(
            self._loss_graph, indices=ends, return_predecessors=True, limit=MAX_ROUTING_LOSS_DB
        )
        first_losses_db = fractions * self._pipe_losses_db_per_khz[pipe] * ROUTING_FREQUENCY_KHZ
        losses_db = losses_db[:, self.sensor_junctions] + first_losses_db[:, None]
        paths = []
        for sensor in np.flatnonzero(losses_db.min(0) < MAX_ROUTING_LOSS_DB).tolist():
            side, junction, pipes = losses_db[:, sensor].argmin(), self.sensor_junctions[sensor], []
            while (previous := predecessors[side, junction]) >= 0:
                pipes.append(self._pipes_by_junctions[frozenset((previous, junction))])
                junction = previous
            distance_m, loss_db_per_khz = (
                float(values[pipes].sum() + fractions[side] * values[pipe])
                for values in (self.pipe_lengths_m, self._pipe_losses_db_per_khz)
            )
            paths.append(SoundPath(sensor, distance_m, loss_db_per_khz, JUNCTION_LOSS_DB * len(pipes)))
        return tuple(paths)


def create_streets(rng, sensor_count):
    """Draw an irregular grid. Districts are Voronoi cells, and a street has one material per district."""
    side = int(np.ceil(np.sqrt(JUNCTIONS_PER_SENSOR * sensor_count))) + 1
    axes = rng.uniform(*BLOCK_LENGTHS_M, (2, side)).cumsum(1)
    positions = np.stack(np.meshgrid(*axes, indexing="ij"), -1).reshape(-1, 2)
    positions += rng.normal(0, 8, positions.shape)
    district_count = max(1, round(sensor_count / SENSORS_PER_DISTRICT))
    centers = positions[rng.permutation(len(positions))[:district_count]]
    districts = np.linalg.norm(positions[:, None] - centers, axis=2).argmin(1)

    grid = np.arange(side * side).reshape(side, side)
    lines = np.concatenate([grid, grid.T])
    pipes = np.stack([lines[:, :-1], lines[:, 1:]], -1).reshape(-1, 2)
    street_indexes = np.repeat(np.arange(len(lines)), side - 1)
    is_present = (rng.random(len(pipes)) >= ABSENT_PIPE_SHARE) & (np.ptp(districts[pipes], axis=1) == 0)
    pipes, street_indexes = pipes[is_present], street_indexes[is_present]

    shares, shape = [material.district_share for material in MATERIALS], (len(lines), district_count)
    district_materials = rng.choice(len(MATERIALS), district_count, p=shares)
    other_materials = rng.choice(len(MATERIALS), shape, p=shares)
    materials = np.where(rng.random(shape) < OTHER_MATERIAL_SHARE, other_materials, district_materials)
    pipe_materials = materials[street_indexes, districts[pipes[:, 0]]]

    order = rng.permutation(pipes.size)
    junctions, first_indexes = np.unique(pipes.ravel()[order], return_index=True)
    valve_pipes = order[first_indexes] // 2
    weights = np.array([material.sensor_weight for material in MATERIALS])[pipe_materials[valve_pipes]]
    chosen = np.sort(np.argsort(rng.exponential(size=len(junctions)) / weights)[:sensor_count])
    return Streets(positions, districts, pipes, pipe_materials, junctions[chosen], valve_pipes[chosen])
