"""The cluster's private certificate authority, and the host certificates that it issues."""

import ipaddress
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.filesystem.durability import write_durably
from tdopf.model.errors import InputError

_LOOPBACK_HOSTNAMES = ("localhost", "127.0.0.1")
_VALIDITY = timedelta(days=3650)
# Replacing this certificate takes every client, and a restart of etcd. A renewal would keep its key anyway.
_AUTHORITY_VALIDITY = timedelta(days=36500)
# A host whose clock has been reset must still connect, so that the others can give it the time.
_VALIDITY_START = datetime.fromtimestamp(0, UTC)


def create_authority(directory: ClusterDirectory, cluster_id: str) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    certificate = _sign_authority(_build_name(f"tdopf cluster {cluster_id}"), key)
    _write_key(directory.authority_key_path, key)
    write_durably(directory.authority_certificate_path, certificate.public_bytes(serialization.Encoding.PEM))


def _sign_authority(name: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    key_usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        _begin_certificate(name, key.public_key(), name, _AUTHORITY_VALIDITY)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
        .sign(key, hashes.SHA256())
    )


def require_authority(authority: ClusterDirectory) -> None:
    if not authority.authority_key_path.exists():
        raise InputError(f"{authority.authority_key_path} is missing: use the directory that `cluster init` wrote")


def issue_certificate(
    authority: ClusterDirectory, target: ClusterDirectory, subject: str, hostnames: Iterable[str]
) -> None:
    """Write to ``target`` a server and client certificate for ``hostnames`` and loopback.

    An existing key is kept, so that an interruption never leaves a certificate beside another key.
    """
    try:
        key = _read_key(target.key_path)
    except (FileNotFoundError, ValueError):
        _write_key(target.key_path, key := ec.generate_private_key(ec.SECP256R1()))
    names = list(map(_build_alternative_name, sorted({*hostnames, *_LOOPBACK_HOSTNAMES})))
    certificate = _sign_certificate(authority, _build_name(subject), key.public_key(), names)
    write_durably(target.authority_certificate_path, authority.authority_certificate_path.read_bytes())
    write_durably(target.certificate_path, certificate.public_bytes(serialization.Encoding.PEM))


def extend_certificate(authority: ClusterDirectory, pem: bytes, subject: str, hostnames: Iterable[str]) -> bytes | None:
    """Return ``pem`` with ``hostnames`` added, for the same key; None if it has them all, or another ``subject``."""
    certificate = x509.load_pem_x509_certificate(pem)
    names = _list_alternative_names(certificate)
    if all(_build_alternative_name(name) in names for name in hostnames) or certificate.subject != _build_name(subject):
        return None
    return renew_certificate(authority, pem, hostnames)


def renew_certificate(authority: ClusterDirectory, pem: bytes, hostnames: Iterable[str] = ()) -> bytes:
    """Return ``pem`` with a new expiry time and with ``hostnames`` added, for the same key."""
    certificate = x509.load_pem_x509_certificate(pem)
    names = dict.fromkeys([*_list_alternative_names(certificate), *map(_build_alternative_name, sorted(hostnames))])
    key = certificate.public_key()
    assert isinstance(key, ec.EllipticCurvePublicKey)
    return _sign_certificate(authority, certificate.subject, key, list(names)).public_bytes(serialization.Encoding.PEM)


def renew_own_certificates(authority: ClusterDirectory) -> bool:
    """Renew the directory's certificate. Return whether the authority's, which must outlast it, was renewed too."""
    certificate = x509.load_pem_x509_certificate(authority.authority_certificate_path.read_bytes())
    if is_outlasted := certificate.not_valid_after_utc < datetime.now(UTC) + _VALIDITY:
        renewed = _sign_authority(certificate.subject, _read_key(authority.authority_key_path))
        write_durably(authority.pending_authority_path)
        write_durably(authority.authority_certificate_path, renewed.public_bytes(serialization.Encoding.PEM))
    write_durably(authority.certificate_path, renew_certificate(authority, authority.certificate_path.read_bytes()))
    return is_outlasted


def read_expiry_times(directory: ClusterDirectory) -> dict[str, float]:
    """Return the Unix time at which each readable certificate expires, by its file name."""
    expiry_times = {}
    for path in (directory.authority_certificate_path, directory.certificate_path, directory.https_certificate_path):
        with suppress(OSError, ValueError):
            expiry_times[path.name] = x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc.timestamp()
    return expiry_times


def is_certificate_issued_for(directory: ClusterDirectory, hostname: str) -> bool:
    certificate = x509.load_pem_x509_certificate(directory.certificate_path.read_bytes())
    return _build_alternative_name(hostname) in _list_alternative_names(certificate)


def _list_alternative_names(certificate: x509.Certificate) -> list[x509.GeneralName]:
    return list(certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value)


def _sign_certificate(
    authority: ClusterDirectory, subject: x509.Name, key: ec.EllipticCurvePublicKey, names: list[x509.GeneralName]
) -> x509.Certificate:
    issuer = x509.load_pem_x509_certificate(authority.authority_certificate_path.read_bytes()).subject
    authority_key = _read_key(authority.authority_key_path)
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    return (
        _begin_certificate(subject, key, issuer, _VALIDITY)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False)
        .sign(authority_key, hashes.SHA256())
    )


def _read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(path.read_bytes(), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _build_name(subject: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, subject)])


def _build_alternative_name(hostname: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(hostname))
    except ValueError:
        return x509.DNSName(hostname)


def _begin_certificate(
    name: x509.Name, key: ec.EllipticCurvePublicKey, issuer: x509.Name, validity: timedelta
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(name)
        .issuer_name(issuer)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALIDITY_START)
        .not_valid_after(datetime.now(UTC) + validity)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    encoding = serialization.Encoding.PEM
    write_durably(path, key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
