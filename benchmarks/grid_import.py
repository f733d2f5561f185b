"""Time the phases of ``grid add`` that need no cluster: packing, unpacking, importing and re-importing unchanged."""

import argparse
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tdopf.formats.grid.bundle import pack_grid_bundle, unpack_grid_bundle
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import stream_feeder_blobs


@contextmanager
def time_phase(name: str) -> Iterator[None]:
    start_time, start_cpu = time.perf_counter(), sum(os.times()[:4])
    yield
    print(f"{name:<22}{time.perf_counter() - start_time:7.1f} s {sum(os.times()[:4]) - start_cpu:8.1f} core-seconds")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("--processes", type=int, help="default: one per core")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        bundle_path, root = Path(directory, "bundle"), Path(directory, "unpacked")
        with time_phase("pack"):
            pack_grid_bundle(arguments.grid_directory, bundle_path, process_count=arguments.processes)
        with time_phase("unpack and validate"):
            definition = read_grid_definition(unpack_grid_bundle(bundle_path, root), root=root)
        digests, node_count, byte_count = {}, 0, 0
        with time_phase("import"):
            for blob in stream_feeder_blobs(definition, process_count=arguments.processes):
                digests[blob.name] = blob.source_digest
                node_count += blob.node_count
                byte_count += len(blob.data or b"")
        with time_phase("re-import unchanged"):
            blobs = stream_feeder_blobs(definition, known_source_digests=digests, process_count=arguments.processes)
            compiled_count = sum(blob.data is not None for blob in blobs)
        print(
            f"{len(digests)} feeders, {node_count} nodes, bundle {bundle_path.stat().st_size / 1e6:.0f} MB, "
            f"blobs {byte_count / 1e6:.0f} MB, {compiled_count} feeders compiled again"
        )


if __name__ == "__main__":
    main()
