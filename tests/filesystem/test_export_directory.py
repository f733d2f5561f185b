from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

from tdopf.filesystem.export_directory import write_export


def test_concurrent_exports_of_one_result_keep_each_others_files(tmp_path):
    def export_file(digest, name):
        barrier.wait(60)
        write_export(tmp_path, "opendss", digest, {name: [digest.encode()]})

    barrier = Barrier(8)
    with ThreadPoolExecutor(barrier.parties) as executor:
        for result_index in range(20):
            digest, names = str(result_index), [f"{result_index + index}.dss" for index in range(barrier.parties)]
            list(executor.map(export_file, [digest] * len(names), names))
            assert {path.name: path.read_text() for path in tmp_path.glob("*.dss")} == dict.fromkeys(names, digest)
