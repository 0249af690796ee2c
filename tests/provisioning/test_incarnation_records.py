"""The authority's count of incarnations, and when `maskvote start` bootstraps a cluster."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from maskvote.errors import InputError
from maskvote.protocol.incarnations import Incarnation
from maskvote.provisioning.authority import create_authority
from maskvote.provisioning.incarnations import is_cluster_new, issue_incarnation


@pytest.fixture
def authority(tmp_path):
    return create_authority(tmp_path / "authority", {}, {})


def issue_number(authority, min_number, boot_count):
    return issue_incarnation(authority, Incarnation(min_number, bytes(32), (boot_count.to_bytes(8),))).number


def test_only_the_same_processes_can_be_bootstrapped_again(authority, tmp_path):
    assert is_cluster_new(tmp_path)
    assert issue_number(authority, 1, 0) == issue_number(authority, 1, 0) == 1
    assert not is_cluster_new(tmp_path)
    with pytest.raises(InputError, match="was started before"):
        issue_number(authority, 1, 1)
    assert issue_number(authority, 2, 1) == 2


def test_concurrent_commands_get_different_numbers(authority):
    with ThreadPoolExecutor(8) as pool:
        numbers = pool.map(lambda boot_count: issue_number(authority, 2, boot_count), range(16))
    assert sorted(numbers) == list(range(2, 18))


def test_outdated_copy_continues_from_a_later_index(authority, monkeypatch):
    copied, now_s, indexes = authority.incarnation_file.read_bytes(), int(time.time()), []
    for boot_count, time_s in enumerate([now_s, now_s + 60]):
        monkeypatch.setattr(time, "time", lambda time_s=time_s: time_s)
        authority.incarnation_file.write_bytes(copied)
        required = Incarnation(2, bytes(32), (boot_count.to_bytes(8),))
        indexes.append(issue_incarnation(authority, required).first_index)
    assert indexes[1] == indexes[0] + 120


def test_lowered_count_is_refused(authority):
    issue_number(authority, 7, 0)
    path = authority.incarnation_file
    path.write_bytes(path.read_bytes().replace(b'"number":7', b'"number":3'))
    with pytest.raises(InputError, match=r"incarnation\.json: incarnation 3 is not signed"):
        issue_number(authority, 2, 1)


@pytest.mark.parametrize("used_directory", ["run", "nodes/gateway-0/state"])
def test_cluster_of_an_earlier_release_is_new_only_until_a_node_has_run(authority, tmp_path, used_directory):
    authority.incarnation_file.unlink()
    assert is_cluster_new(tmp_path)
    (tmp_path / used_directory).mkdir(parents=True)
    assert not is_cluster_new(tmp_path)


def test_authority_of_an_earlier_release_starts_no_log_that_may_have_run(authority):
    authority.incarnation_file.unlink()
    with pytest.raises(InputError, match="may have run before"):
        issue_number(authority, 1, 0)
    assert issue_incarnation(authority, Incarnation(1, bytes(32), (bytes(8),)), is_known_new=True).number == 1
    authority.incarnation_file.unlink()
    assert issue_number(authority, 2, 0) == 2
