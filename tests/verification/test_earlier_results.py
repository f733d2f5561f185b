import json

from tdopf.formats.result.files import SUMMARY_FILE, write_result_directory
from tdopf.local.verify import verify_result_directory
from tests.support.original_models import SolvedModel


def test_digest_of_an_earlier_release_is_not_attributed_to_another_model(tmp_path):
    solved = SolvedModel(tmp_path, "")
    summary = json.loads(solved.files[SUMMARY_FILE])
    del summary["initial_state_digest"]
    (output_directory := tmp_path / "result").mkdir()
    write_result_directory(output_directory, {**solved.files, SUMMARY_FILE: json.dumps(summary).encode()})
    assert "an earlier release solved it" in verify_result_directory(solved.grid, output_directory).warnings[0]
