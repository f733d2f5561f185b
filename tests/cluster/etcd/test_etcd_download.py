"""The default etcd, from a package that the test builds."""

import hashlib
import io
import platform
import sys
import tarfile

import pytest

from tdopf.cluster.etcd import download
from tdopf.cluster.etcd.binary import find_etcd
from tdopf.cluster.etcd.versions import EtcdVersion
from tdopf.model.errors import InputError


def format_executable(version):
    return f"#!/bin/sh\necho 'etcd Version: {version}'\n".encode()


def build_package():
    files, executable = io.BytesIO(), format_executable(download.DEFAULT_VERSION)
    with tarfile.open(fileobj=files, mode="w:xz") as archive:
        entry = tarfile.TarInfo("./usr/bin/etcd")
        entry.size = len(executable)
        archive.addfile(entry, io.BytesIO(executable))
    members = {"debian-binary": b"2.0\n", "control.tar.xz": b"odd", "data.tar.xz": files.getvalue()}
    return b"!<arch>\n" + b"".join(
        f"{name:48}{len(data):<10}`\n".encode() + data + b"\n" * (len(data) % 2) for name, data in members.items()
    )


@pytest.fixture
def package_path(tmp_path, monkeypatch):
    path = tmp_path / "etcd.deb"
    path.write_bytes(build_package())
    urls = ((tmp_path / "superseded.deb").as_uri(), path.as_uri())
    package = download.Package(hashlib.sha256(path.read_bytes()).hexdigest(), urls)
    monkeypatch.setattr(download, "_PACKAGES", {(sys.platform, platform.machine()): package})
    monkeypatch.setattr(download, "get_user_cache_directory", lambda: tmp_path / "cache")
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv("TDOPF_ETCD", raising=False)
    return path


@pytest.mark.parametrize("data_version", [None, EtcdVersion(3, 4, 16)])
@pytest.mark.parametrize("installed_version", ["3.4.23", "3.5.16"])
def test_default_is_downloaded_once_in_place_of_an_unsupported_version(package_path, installed_version, data_version):
    package_path.with_name("etcd").write_bytes(format_executable(installed_version))
    package_path.with_name("etcd").chmod(0o700)
    binary = find_etcd(data_version)
    assert binary.version == download.DEFAULT_VERSION and binary.version.is_supported
    package_path.unlink()
    assert find_etcd(data_version) == binary


def test_package_with_another_checksum_is_refused(package_path, tmp_path):
    package_path.write_bytes(package_path.read_bytes().replace(b"odd", b"ODD"))
    with pytest.raises(InputError, match=r"expected SHA-256.*set TDOPF_ETCD"):
        find_etcd()
    assert not list(tmp_path.glob("cache/*/etcd"))
