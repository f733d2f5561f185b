import os
import tarfile

import pytest

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.etcd.binary import EtcdBinary, find_etcd
from tdopf.cluster.etcd.directories import get_database_path
from tdopf.cluster.etcd.process import build_common_options
from tdopf.cluster.etcd.versions import EtcdVersion, compute_data_version, read_data_version, record_data_version
from tdopf.model.errors import InputError
from testbed.cluster import start_cluster, wait_until
from tests.support.stored_directory import ARCHIVE_DIRECTORY


def write_executable(directory, version):
    directory.mkdir()
    (directory / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'; echo 'Go Version: go1.25.7'\n")
    (directory / "etcd").chmod(0o700)
    return directory


@pytest.fixture
def installed_versions(tmp_path, monkeypatch):
    versions = ("broken", "3.5.9", "3.6.9", "3.5.30")
    monkeypatch.setenv("PATH", os.pathsep.join(str(write_executable(tmp_path / text, text)) for text in versions))
    monkeypatch.delenv("TDOPF_ETCD", raising=False)


@pytest.mark.parametrize("data_version", [None, (3, 4, 16), (3, 5, 0)])
def test_only_the_tested_minor_version_is_chosen_from_the_path(installed_versions, tmp_path, data_version):
    binary = find_etcd(data_version and EtcdVersion(*data_version))
    assert (str(binary.version), binary.path) == ("3.5.30", tmp_path / "3.5.30" / "etcd")


def test_data_of_an_untested_version_needs_the_setting(installed_versions, tmp_path, monkeypatch):
    with pytest.raises(InputError, match=r"data of etcd 3\.6 needs .*3\.6\.9 at .*set TDOPF_ETCD"):
        find_etcd(EtcdVersion(3, 6, 9))
    monkeypatch.setenv("TDOPF_ETCD", str(tmp_path / "3.6.9" / "etcd"))
    assert find_etcd(EtcdVersion(3, 6, 9)).version == (3, 6, 9)


def test_setting_takes_precedence_but_never_downgrades(installed_versions, tmp_path, monkeypatch):
    monkeypatch.setenv("TDOPF_ETCD", str(tmp_path / "3.5.30" / "etcd"))
    assert find_etcd().version == (3, 5, 30)
    with pytest.raises(InputError, match=r"data of etcd 3\.6 needs etcd 3\.6 or 3\.7.*found 3\.5\.30"):
        find_etcd(EtcdVersion(3, 6, 9))
    for name, message in (("missing", "TDOPF_ETCD=.*missing"), ("broken", "does not print an etcd version")):
        monkeypatch.setenv("TDOPF_ETCD", str(tmp_path / name / "etcd"))
        with pytest.raises(InputError, match=message):
            find_etcd()


def test_setting_may_name_a_newer_version_but_none_with_stale_reads(tmp_path, monkeypatch):
    monkeypatch.setenv("TDOPF_ETCD", str(write_executable(tmp_path / "newer", "3.8.0") / "etcd"))
    assert find_etcd().version == (3, 8, 0)
    for version in ("3.3.27", "3.4.44", "3.5.27", "3.6.8"):
        monkeypatch.setenv("TDOPF_ETCD", str(write_executable(tmp_path / version, version) / "etcd"))
        with pytest.raises(InputError, match=f"is etcd {version}, which can answer a read with outdated data"):
            find_etcd()


@pytest.mark.parametrize(("cluster_version", "expected"), [((3, 5, 0), False), ((3, 6, 0), True)])
def test_member_skips_no_minor_version_of_its_cluster(cluster_version, expected):
    data_version = compute_data_version(EtcdVersion(3, 6, 9), EtcdVersion(*cluster_version))
    assert EtcdVersion(3, 7, 0).can_open(data_version) == expected


def test_only_maintained_versions_with_linearizable_reads_are_supported():
    versions = ("3.4.16", "3.4.44", "3.5.27", "3.5.28", "3.6.8", "3.6.9", "3.7.0", "3.8.0")
    assert [text for text in versions if EtcdVersion.parse(text).is_supported] == ["3.5.28", "3.6.9", "3.7.0"]


@pytest.mark.parametrize(("minor", "prefix"), [(5, "experimental-"), (6, ""), (7, "")])
def test_renamed_option_follows_the_version(create_identity, minor, prefix):
    options = build_common_options(create_identity("cluster"), EtcdBinary(EtcdVersion(3, minor, 0), None))
    assert [name for name in options if "skip" in name] == [f"{prefix}peer-skip-client-san-verification"]


def test_version_of_data_without_a_valid_record_comes_from_its_database(tmp_path):
    with tarfile.open(ARCHIVE_DIRECTORY / "version-1.tar.xz") as archive:
        archive.extractall(tmp_path, [item for item in archive if item.name.endswith("/db")], filter="data")
    nodes_directory = ClusterDirectory(tmp_path / "cluster").nodes_directory
    (nodes_directory / "etcd-0" / "data" / "etcd-version").write_bytes(b"\xff corrupt")
    assert {read_data_version(path) for path in nodes_directory.glob("etcd-*/data")} == {(3, 4, 0)}


def test_version_is_recorded_and_newer_data_is_refused_untouched(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        data_directory = cluster.directory.get_node_directory("etcd-0") / "data"
        wait_until((data_directory / "etcd-version").exists)
        assert read_data_version(data_directory) == find_etcd().version
        assert {node.details["version"] for node in cluster.get_status().nodes} == {str(find_etcd().version)}
        cluster.stop_node("etcd-0")
        record_data_version(data_directory, EtcdVersion(3, 99, 0))
        cluster.start_node("etcd-0", wait=False)
        wait_until(lambda: "data of etcd 3.99 needs" in cluster.get_process_state("etcd-0").problem)
        with pytest.raises(InputError, match=r"data of etcd 3\.99 needs"):
            cluster.restart()
        assert read_data_version(data_directory) == (3, 99, 0) and any(data_directory.glob("member/wal/*.wal"))


@pytest.mark.parametrize("has_checksum", [True, False])
def test_member_with_a_damaged_version_record_rejoins(tmp_path, has_checksum):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        record_path = cluster.directory.get_node_directory("etcd-2") / "data" / "etcd-version"
        wait_until(record_path.exists)
        cluster.stop_node("etcd-2")
        version = read_data_version(record_path.parent)
        record = record_path.read_text() if has_checksum else f"{version}\n"
        record_path.write_text(record.replace(str(version), str(version._replace(minor=version.minor | 8))))
        cluster.start_node("etcd-2")
        wait_until(lambda: read_data_version(record_path.parent) == version)


def test_text_of_a_client_does_not_replace_a_damaged_record(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        data_directory = cluster.directory.get_node_directory("etcd-2") / "data"
        cluster.run(lambda context: context.etcd.put("label", b"clusterVersion3.9.0", timeout=60))
        version = find_etcd().version._replace(patch=0)
        texts = (b"clusterVersion3.9.0", f"clusterVersion{version}".encode())
        wait_until(lambda: all(text in get_database_path(data_directory).read_bytes() for text in texts))
        cluster.stop_node("etcd-2")
        (data_directory / "etcd-version").write_text("damaged")
        assert read_data_version(data_directory) == version


def test_text_of_a_client_does_not_override_a_record_without_a_checksum(tmp_path):
    database_path = get_database_path(tmp_path)
    database_path.parent.mkdir(parents=True)
    database_path.write_bytes(b'clusterVersion3.5.0 {"label":"clusterVersion3.9.0"}')
    (tmp_path / "etcd-version").write_text("3.5.30\n")
    assert read_data_version(tmp_path) == (3, 5, 0)
