import pytest

from maskvote.errors import InputError
from maskvote.runtime.credentials import load_fleet_secret
from tests.fuzz.storage_targets import EDIT, check_certificates


@pytest.mark.parametrize("size_bytes", [0, 31, 33])
def test_fleet_secret_of_another_size_is_refused(tmp_path, size_bytes):
    path = tmp_path / "fleet.secret"
    path.write_bytes(bytes(size_bytes))
    with pytest.raises(InputError, match=f"fleet.secret: the secret has {size_bytes} bytes, expected 32"):
        load_fleet_secret(path)


@pytest.mark.parametrize(
    ("selector", "offset"),
    [(0, 12), (2, 12), (0, 20), (0, 200), (2, 195), (1, 11), (3, 11), (4, 27), (6, 27)],
)
def test_flipped_bit_in_a_version_serial_number_algorithm_or_pem_header_is_an_input_error(selector, offset):
    check_certificates(bytes([selector]) + EDIT.pack(offset, 1))
