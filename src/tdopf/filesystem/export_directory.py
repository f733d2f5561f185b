"""A directory of exported files that never mixes two results. A hidden index names the files that may be deleted."""

import fcntl
from collections.abc import Iterable, Mapping
from pathlib import Path

from tdopf.filesystem.durability import sync_path


def write_export(directory: Path, kind: str, digest: str, files: Mapping[str, Iterable[bytes]]) -> list[Path]:
    """Write each file's chunks, after deleting the files of ``kind`` from a result with another ``digest``."""
    directory.mkdir(parents=True, exist_ok=True)
    index_path = directory / f".tdopf-{kind}"
    with index_path.open("a+") as index_file:
        fcntl.flock(index_file, fcntl.LOCK_EX)  # Concurrent exports into ``directory`` run one at a time.
        index_file.seek(0)
        previous_digest, *names = index_file.read().splitlines() or [""]
        if previous_digest != digest:
            for path in [path for path in directory.iterdir() if path.name in names]:
                path.unlink()
            names = []
            sync_path(directory)
        index_path.write_text("".join(f"{line}\n" for line in (digest, *dict.fromkeys([*names, *files]))))
        sync_path(index_path)
        for name, chunks in files.items():
            with (directory / name).open("wb") as output:
                output.writelines(chunks)
    return [directory / name for name in files]
