"""Kernels that run as ``TASK_COUNT`` independent tasks on several threads; see journal/decisions/master-speed.md.

A task takes about as long as waking a thread, so idle threads poll for a short time, without the GIL. The calling
thread runs every task that no other has claimed, so it never waits for a thread that a busy machine has not scheduled.
The division into tasks is fixed, which makes each result independent of the thread count.
"""

import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from types import FunctionType
from typing import Any, Protocol

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

from tdopf.model.arrays import IntegerArray
from tdopf.solver.linalg.compilation import (
    INLINE_OPTIONS,
    Function,
    compile_in_place,
    compile_subroutine,
    define_indirect_call,
)
from tdopf.solver.linalg.primitives import mark_nonnegative
from tdopf.solver.linalg.static_blocks import emit_pointer

TASK_COUNT = 8
_SPIN_COUNT = 100_000  # The caller's polls before it yields its core, which a task's thread may be waiting for.
# A thread that shares its core could be preempted during a task, which would delay the caller, so it backs off.
_PREEMPTION_NANOSECONDS, _BACKOFF_SECONDS = 500_000, 0.02
# A queue has one cache line per task: its state, the address of its function, and the address of its arguments.
# The first line also has the flag that ends the polling.
_FUNCTION, _ARGUMENTS, _IS_RELEASED, _ENTRY_LENGTH = 1, 2, 3, 8
_FINISHED, _READY, _RUNNING = range(3)

_thread_limit = TASK_COUNT
_yield_core = types.ExternalFunction("sched_yield", types.int32())
_call_task = define_indirect_call(types.none)


class TaskKernel(Protocol):
    def __call__(self, queue: IntegerArray, /, *arguments: Any) -> None: ...


def disable_task_threads() -> None:
    """Make this process's later runners single-threaded, which saves CPU time and adds latency."""
    global _thread_limit
    _thread_limit = 1


class TaskRunner:
    """Use an instance from one thread at a time. Its other threads sleep after ``poll_seconds`` without a task."""

    def __init__(self, thread_count: int = 1, poll_seconds: float = 0.0) -> None:
        self._queue, self._poll_nanoseconds = np.zeros((TASK_COUNT, _ENTRY_LENGTH), np.int64), round(1e9 * poll_seconds)
        thread_count = min(thread_count, _thread_limit)
        self._executor = ThreadPoolExecutor(max(thread_count - 1, 1), "master-tasks")
        # Each thread starts with the same task every time, so that task's data can stay in its cache.
        self._idle_first_tasks = deque(TASK_COUNT * thread // thread_count for thread in range(1, thread_count))

    def run_tasks(self, kernel: TaskKernel, *arguments: Any) -> None:
        """Call ``kernel``'s function with each task index and ``arguments``, and return when all have finished."""
        self._queue[0, _IS_RELEASED] = False
        for _ in range(len(self._idle_first_tasks)):
            self._executor.submit(self._serve_tasks, self._idle_first_tasks.popleft())
        kernel(self._queue, *arguments)

    def release_threads(self) -> None:
        """End the polling now, because no task will follow soon."""
        self._queue[0, _IS_RELEASED] = True

    def _serve_tasks(self, first_task: int) -> None:
        if not poll_queue(self._queue, first_task, self._poll_nanoseconds):
            time.sleep(_BACKOFF_SECONDS)
        self._idle_first_tasks.append(first_task)


def compile_tasks(function: Callable[..., None]) -> TaskKernel:
    """Compile a function for ``run_tasks``. Its first parameter is the task index; it must not allocate or raise."""
    # Numba's disk cache identifies a kernel by its name, and cannot identify a closure over a function.
    namespace = {"task_function": compile_subroutine(function), "__name__": function.__module__}
    kernel = FunctionType(_submit_tasks.__code__, globals() | namespace)
    kernel.__qualname__ = f"{function.__module__.rpartition('.')[2]}.{function.__qualname__}"
    return compile_in_place(kernel)


def compile_task_sequence(function: Callable[..., None]) -> TaskKernel:
    """Compile a function for ``run_tasks`` that passes its first argument, the queue, to other task kernels.

    Each return to Python costs a dispatch, and a wait for the GIL while another thread holds it.
    """
    return compile_in_place(function)


def compile_range(function: Function) -> Function:
    """Compile a function that returns the range of a loop. Numba inlines it itself, before LLVM optimizes that loop.

    Otherwise LLVM loses the sign of the index, and vectorizes contiguous accesses as gathers, which are much slower.
    """
    return register_jitable(**INLINE_OPTIONS, inline="always")(function)


@compile_range
def select_range(task: int, count: int) -> range:
    """Return the part of ``range(count)`` that belongs to ``task``."""
    return range(mark_nonnegative(count * task // TASK_COUNT), count * (task + 1) // TASK_COUNT)


task_function: Any  # Bound by ``compile_tasks``.


def _submit_tasks(queue: IntegerArray, *arguments: Any) -> None:
    function_address, argument_address = _bind_arguments(task_function, arguments)  # noqa: F821
    _complete_tasks(queue, function_address, argument_address)


@compile_subroutine
def _complete_tasks(queue: IntegerArray, function_address: int, argument_address: int) -> None:
    for task in range(TASK_COUNT):
        queue[task, _FUNCTION], queue[task, _ARGUMENTS] = function_address, argument_address
        _change_state(queue, task, _FINISHED, _READY)
    _run_ready_tasks(queue, 0)
    for task in range(TASK_COUNT):
        poll_count = 0
        while _load_state(queue, task) != _FINISHED:
            poll_count += 1
            if poll_count > _SPIN_COUNT:
                _yield_core()


@compile_in_place
def poll_queue(queue: IntegerArray, first_task: int, poll_nanoseconds: int) -> bool:
    """Run tasks until none has come for ``poll_nanoseconds``. Return False as soon as another thread needs the core."""
    now = last_task_time = _read_nanoseconds()
    while now - last_task_time < poll_nanoseconds and not queue[0, _IS_RELEASED]:
        _yield_core()
        if _read_nanoseconds() - now > _PREEMPTION_NANOSECONDS:
            return False
        has_run = _run_ready_tasks(queue, first_task)
        now = _read_nanoseconds()
        last_task_time = now if has_run else last_task_time
    return True


@compile_subroutine
def _run_ready_tasks(queue: IntegerArray, first_task: int) -> bool:
    """Return whether this thread has run a task."""
    has_run = False
    for offset in range(TASK_COUNT):
        task = (first_task + offset) % TASK_COUNT
        if _load_state(queue, task) == _READY and _change_state(queue, task, _READY, _RUNNING):
            _call_task(queue[task, _FUNCTION], (task, queue[task, _ARGUMENTS]))
            has_run = _change_state(queue, task, _RUNNING, _FINISHED)
    return has_run


@intrinsic
def _bind_arguments(typing_context: Any, function: Any, arguments: Any) -> Any:
    """Copy ``arguments`` to the stack; return the address of a function of a task and that copy, and the copy's."""
    signature = typing_context.resolve_function_type(function, (types.intp, *arguments), {})
    addresses = types.UniTuple(types.intp, 2)

    def generate(context: Any, builder: Any, _: Any, values: Any) -> Any:
        convention, copy = context.call_conv, cgutils.alloca_once_value(builder, values[1])
        entry = ir.Function(builder.module, convention.get_function_type(types.none, addresses), "run_task")
        entry.linkage, body = "internal", ir.IRBuilder(entry.append_basic_block())
        task, address = convention.get_arguments(entry)
        loaded = body.load(body.inttoptr(address, copy.type), typ=values[1].type)
        context.get_function(function, signature)(body, [task, *cgutils.unpack_tuple(body, loaded, len(arguments))])
        convention.return_native_none(body)
        return context.make_tuple(builder, addresses, [builder.ptrtoint(each, task.type) for each in (entry, copy)])

    return addresses(function, arguments), generate


def _emit_state_pointer(context: Any, builder: Any, queue: Any, values: Any) -> Any:
    return emit_pointer(context, builder, queue, (values[0], builder.mul(values[1], values[1].type(_ENTRY_LENGTH))))


@intrinsic
def _load_state(_: Any, queue: Any, task: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, values: Any) -> Any:
        return builder.load_atomic(_emit_state_pointer(context, builder, queue, values), "acquire", 8)

    return types.int64(queue, types.intp), generate


@intrinsic
def _change_state(_: Any, queue: Any, task: Any, expected: Any, state: Any) -> Any:
    """Compare and exchange atomically; return whether the state was ``expected``."""

    def generate(context: Any, builder: Any, _: Any, values: Any) -> Any:
        pointer = _emit_state_pointer(context, builder, queue, values)
        return builder.extract_value(builder.cmpxchg(pointer, *values[2:], "seq_cst"), 1)

    return types.boolean(queue, types.intp, types.int64, types.int64), generate


@intrinsic
def _read_nanoseconds(_: Any) -> Any:
    def generate(context: Any, builder: Any, *_: Any) -> Any:
        word, status = ir.IntType(64), ir.IntType(32)
        parts = cgutils.alloca_once(builder, ir.ArrayType(word, 2))
        signature = ir.FunctionType(status, [status, parts.type])
        read_clock = cgutils.get_or_insert_function(builder.module, signature, "clock_gettime")
        builder.call(read_clock, [status(time.CLOCK_MONOTONIC), parts])
        seconds, nanoseconds = cgutils.unpack_tuple(builder, builder.load(parts), 2)
        return builder.add(builder.mul(seconds, word(10**9)), nanoseconds)

    return types.int64(), generate
