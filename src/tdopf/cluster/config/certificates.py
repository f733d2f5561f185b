"""The cluster's private certificate authority, and the host certificates that it issues."""

import ipaddress
from collections.abc import Iterable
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
# A host whose clock has been reset must still connect, so that the others can give it the time.
_VALIDITY_START = datetime.fromtimestamp(0, UTC)


def create_authority(directory: ClusterDirectory, cluster_id: str) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _build_name(f"tdopf cluster {cluster_id}")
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
    certificate = (
        _begin_certificate(name, key.public_key(), issuer=name)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
        .sign(key, hashes.SHA256())
    )
    _write_key_pair(directory.authority_certificate_path, certificate, directory.authority_key_path, key)


def require_authority(authority: ClusterDirectory) -> None:
    if not authority.authority_key_path.exists():
        raise InputError(f"{authority.authority_key_path} is missing: use the directory that `cluster init` wrote")


def issue_certificate(
    authority: ClusterDirectory, target: ClusterDirectory, subject: str, hostnames: Iterable[str]
) -> None:
    """Write to ``target`` a new key, and a server and client certificate for ``hostnames`` and loopback."""
    key = ec.generate_private_key(ec.SECP256R1())
    names = list(map(_build_alternative_name, sorted({*hostnames, *_LOOPBACK_HOSTNAMES})))
    certificate = _sign_certificate(authority, subject, key.public_key(), names)
    write_durably(target.authority_certificate_path, authority.authority_certificate_path.read_bytes())
    _write_key_pair(target.certificate_path, certificate, target.key_path, key)


def extend_certificate(authority: ClusterDirectory, pem: bytes, subject: str, hostnames: Iterable[str]) -> bytes | None:
    """Return ``pem`` with ``hostnames`` added, for the same key; None if it has them all, or another ``subject``."""
    certificate = x509.load_pem_x509_certificate(pem)
    names, key = _list_alternative_names(certificate), certificate.public_key()
    missing_names = [name for name in map(_build_alternative_name, sorted(hostnames)) if name not in names]
    if not missing_names or certificate.subject != _build_name(subject):
        return None
    assert isinstance(key, ec.EllipticCurvePublicKey)
    return _sign_certificate(authority, subject, key, names + missing_names).public_bytes(serialization.Encoding.PEM)


def is_certificate_issued_for(directory: ClusterDirectory, hostname: str) -> bool:
    certificate = x509.load_pem_x509_certificate(directory.certificate_path.read_bytes())
    return _build_alternative_name(hostname) in _list_alternative_names(certificate)


def _list_alternative_names(certificate: x509.Certificate) -> list[x509.GeneralName]:
    return list(certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value)


def _sign_certificate(
    authority: ClusterDirectory, subject: str, key: ec.EllipticCurvePublicKey, names: list[x509.GeneralName]
) -> x509.Certificate:
    issuer = x509.load_pem_x509_certificate(authority.authority_certificate_path.read_bytes()).subject
    authority_key = serialization.load_pem_private_key(authority.authority_key_path.read_bytes(), None)
    assert isinstance(authority_key, ec.EllipticCurvePrivateKey)
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    return (
        _begin_certificate(_build_name(subject), key, issuer)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False)
        .sign(authority_key, hashes.SHA256())
    )


def _build_name(subject: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, subject)])


def _build_alternative_name(hostname: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(hostname))
    except ValueError:
        return x509.DNSName(hostname)


def _begin_certificate(name: x509.Name, key: ec.EllipticCurvePublicKey, issuer: x509.Name) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(name)
        .issuer_name(issuer)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALIDITY_START)
        .not_valid_after(datetime.now(UTC) + _VALIDITY)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _write_key_pair(
    certificate_path: Path, certificate: x509.Certificate, key_path: Path, key: ec.EllipticCurvePrivateKey
) -> None:
    encoding = serialization.Encoding.PEM
    write_durably(
        key_path, key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    write_durably(certificate_path, certificate.public_bytes(encoding))
