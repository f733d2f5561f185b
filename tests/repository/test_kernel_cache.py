"""Numba freezes globals into a cached kernel, and checks only the kernel's own file before it reuses the code."""

import ast
import subprocess
import sys
from pathlib import Path

import tdopf

PACKAGE_DIRECTORY = Path(tdopf.__file__).parent
# Both are -1 because they index an array's last entry, so neither can change.
INVARIANT_CONSTANTS = {"GROUND", "NOT_FOUND"}


def list_untracked_globals(source):
    """Return the names that kernels in ``source`` take from a module whose changes do not invalidate their cache."""
    statements = ast.parse(source).body
    untracked = {
        alias.asname or alias.name
        for statement in statements
        if isinstance(statement, ast.ImportFrom) and statement.module.startswith("tdopf")
        if not is_tracked_module(statement.module)
        for alias in statement.names
    }
    kernels = [
        statement
        for statement in statements
        if isinstance(statement, ast.FunctionDef)
        if f"compile_by_size_type({statement.name})" in source
        or any(word in ast.unparse(item) for item in statement.decorator_list for word in ("jit", "compile", "inline"))
    ]
    used = {node.id for kernel in kernels for item in kernel.body for node in ast.walk(item) if type(node) is ast.Name}
    return sorted((used & untracked) - INVARIANT_CONSTANTS)


def is_tracked_module(name):
    """``kernel_cache.py`` tracks names imported from these modules, but not modules imported from a package."""
    is_tracked = name.startswith(("tdopf.solver.", "tdopf.verification.")) or name == "tdopf.lanes"
    return is_tracked and not PACKAGE_DIRECTORY.joinpath(*name.split(".")[1:]).is_dir()


def test_no_kernel_uses_code_that_its_cache_does_not_track():
    untracked = {
        path: names for path in PACKAGE_DIRECTORY.rglob("*.py") if (names := list_untracked_globals(path.read_text()))
    }
    assert untracked == {}


def test_untracked_imports_are_detected():
    kernel = "\n@compile_kernel\ndef run(): return imported"
    assert list_untracked_globals("from tdopf.solver.linalg.blocks import imported" + kernel) == []
    assert list_untracked_globals("from tdopf.solver.feeder import imported" + kernel) == ["imported"]
    assert list_untracked_globals("from tdopf.model.name_hashing import imported" + kernel) == ["imported"]


def test_new_index_never_names_the_code_of_an_earlier_source(tmp_path):
    """Numba saves the index before the code, and another process can read in between."""

    def run_kernel(value, setup=""):
        source = "from tdopf.solver.linalg.compilation import compile_kernel\n@compile_kernel\ndef run(): return "
        (tmp_path / "kernel.py").write_text(source + value)
        command = [sys.executable, "-B", "-c", f"import kernel\n{setup}\nprint(kernel.run())"]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True).stdout.strip()

    assert run_kernel("1") == "1"
    assert run_kernel("2", setup="kernel.run._cache._cache_file._save_data = lambda *_: None") == "2"
    assert run_kernel("2") == "2"


def test_upgrade_may_rename_the_class_of_a_kernel_argument(tmp_path):
    for name in ("Before", "After"):
        (tmp_path / "kernel.py").write_text(
            "from collections import namedtuple\nfrom tdopf.solver.linalg.compilation import compile_kernel\n"
            f"{name} = namedtuple('{name}', 'value')\n@compile_kernel\ndef run(argument): return argument.value"
        )
        command = [sys.executable, "-B", "-c", f"import kernel; print(kernel.run(kernel.{name}(7)))"]
        assert subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True).stdout == "7\n"
