"""Tracks which changes to a real directory are durable, and builds the images that a power loss could leave."""

import errno
import os
import stat
from pathlib import Path

SECTOR_BYTES = 512
_INTERCEPTED_CALLS = ("unlink", "replace", "truncate", "rmdir")


class SimulatedDisk:
    """``handle_call`` runs before each fsync, deletion and rename.

    Each unsynced directory entry is lost or kept independently, and each unsynced sector is old, new or garbage. As on
    Linux, a failed fsync leaves its sectors readable in the page cache, and no later fsync writes them.
    """

    def __init__(self, root, generator, monkeypatch, handle_call):
        self._root, self._generator, self._handle_call = root, generator, handle_call
        self._descriptors = {}  # By inode. An open descriptor keeps a deleted file readable, and its inode unique.
        self._durable = {}  # By inode: a file's bytes, or a directory's inodes by name.
        self._unwritten_sectors = {}  # By inode: the cached bytes at each offset that a failed fsync has dropped.
        self.is_tracking = True
        self.fsync_failure_probability = 0.0
        for path in (root, *root.rglob("*")):
            inode = self._pin_inode(path)
            self._durable[inode] = self._read_cached(inode)
        for name in ("fsync", "fdatasync"):
            monkeypatch.setattr(os, name, self._sync_descriptor)
        monkeypatch.setattr(os, "posix_fadvise", self._drop_cache)
        for name in _INTERCEPTED_CALLS:
            monkeypatch.setattr(os, name, self._intercept_call(getattr(os, name)))

    def close(self):
        for descriptor in self._descriptors.values():
            os.close(descriptor)

    def write_crash_image(self, output_path, inode=None):
        inode = inode or self._pin_inode(self._root)
        cached = self._read_cached(inode)
        durable = self._durable.get(inode, type(cached)())
        if isinstance(cached, dict):
            output_path.mkdir()
            for name in sorted(cached.keys() | durable.keys()):
                if child := self._generator.choice([cached, durable]).get(name):
                    self.write_crash_image(output_path / name, child)
            return
        size = self._generator.choice([len(durable), len(cached), (len(durable) + len(cached)) // 2])
        weights = self._generator.choice([(1, 1, 1), (1, 50, 1), (0, 1, 0)])
        sectors = []
        for offset in range(0, size, SECTOR_BYTES):
            old, new = _get_sector(durable, offset), _get_sector(cached, offset)
            candidates = [old, new, self._generator.randbytes(SECTOR_BYTES)]
            sectors.append(old if old == new else self._generator.choices(candidates, weights)[0])
        output_path.write_bytes(b"".join(sectors)[:size])

    def _intercept_call(self, function):
        def call_function(*arguments, **options):
            self._notify_handler()
            return function(*arguments, **options)

        return call_function

    def _notify_handler(self):
        if self.is_tracking:
            self.is_tracking = False
            self._handle_call()
            self.is_tracking = True

    def _sync_descriptor(self, descriptor):
        if not self.is_tracking:
            return
        self._notify_handler()
        inode = self._pin_inode(f"/proc/self/fd/{descriptor}")
        cached, fails = self._read_cached(inode), self._generator.random() < self.fsync_failure_probability
        if isinstance(cached, bytes):
            durable, unwritten = self._durable.get(inode, b""), self._unwritten_sectors.setdefault(inode, {})
            sectors = {offset: _get_sector(cached, offset) for offset in range(0, len(cached), SECTOR_BYTES)}
            if fails:
                unwritten.update(sectors)
            cached = b"".join(
                _get_sector(durable, offset) if unwritten.get(offset) == sector else sector
                for offset, sector in sectors.items()
            )[: len(cached)]
        if fails:
            raise OSError(errno.EIO, "simulated input/output error")
        self._durable[inode] = cached

    def _drop_cache(self, descriptor, *_):
        if self.is_tracking and self._unwritten_sectors.pop(inode := os.fstat(descriptor).st_ino, None):
            Path(f"/proc/self/fd/{descriptor}").write_bytes(self._durable[inode])

    def _pin_inode(self, path):
        inode = Path(path).stat().st_ino
        if inode not in self._descriptors:
            self._descriptors[inode] = os.open(path, os.O_RDONLY)
        return inode

    def _read_cached(self, inode):
        path = Path(f"/proc/self/fd/{self._descriptors[inode]}")
        if stat.S_ISDIR(path.stat().st_mode):
            return {child.name: self._pin_inode(child) for child in path.iterdir()}
        return path.read_bytes()


def _get_sector(contents, offset):
    return contents[offset : offset + SECTOR_BYTES].ljust(SECTOR_BYTES, b"\0")
