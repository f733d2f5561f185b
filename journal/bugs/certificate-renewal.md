# Certificates expired silently

**Symptom.** Two of three gateways refused every new client, and health reported nothing. No command renewed a certificate, and a process read its own only at its start.

**Fix.** Each supervisor reports the expiry times of its files. Every TLS context compares its files' inode numbers and change times before a new
connection, and loads them again. That replaced the restart of the gateways after a change of address. A renewal signs each host's existing key again, so no key is sent.

| Option | Result |
|---|---|
| A task in each process that polls the files | Every role and command would need one, and it would run while idle |
| Loading changed files directly | A certificate that precedes its key leaves OpenSSL's context without a key. A scratch context tests them first |
| A new authority key at each renewal | It needs two trusted authorities meanwhile, and three rolling restarts |

etcd reads its own certificate for each connection, but the authority's only at its start. A new authority's certificate therefore lasts 100 years.
An earlier one is extended at the first renewal, which restarts each etcd member once.

**Tests.** `tests/cluster/supervisor/test_certificates.py`.
