"""Sparse nonlinear programs of the form ``A x + sum(B f(C x))``, and their translation for Ipopt.

Each ``f`` is a small function applied to many elements. CasADi differentiates only those functions, and the chain rule
is applied with sparse products, so building a solver takes time linear in the program's size.
"""

from dataclasses import dataclass, replace
from functools import cache

import casadi
import numpy as np
from scipy import sparse

IPOPT_OPTIONS = {
    "print_level": 0,
    "sb": "yes",
    "tol": 1e-8,
    "constr_viol_tol": 1e-8,
    "bound_relax_factor": 0,
    "max_iter": 500,
    "mumps_pivot_order": 0,  # AMD
}
WARM_START_OPTIONS = {"warm_start_init_point": "yes", "mu_strategy": "monotone"} | {
    f"warm_start_{name}": 1e-12
    for name in ("bound_push", "bound_frac", "slack_bound_push", "slack_bound_frac", "mult_bound_push")
}


@dataclass(frozen=True)
class Term:
    function: casadi.Function  # (inputs, parameters) -> outputs, for one element.
    inputs: sparse.csr_array  # Maps the variables to the inputs of element 0, then those of element 1, and so on.
    parameters: np.ndarray  # [element, parameter]


class Program:
    """Variables, terms and rows. An expression is a sparse matrix with a column per variable, then per term output."""

    def __init__(self, **variable_counts):
        """Each keyword declares a group of variables; ``variables[name]`` is its expression."""
        self.variable_count = self.column_count = sum(variable_counts.values())
        identity = sparse.eye_array(self.variable_count, format="csr")
        ends = np.cumsum(list(variable_counts.values()))
        self.variables = {
            name: identity[end - count : end] for (name, count), end in zip(variable_counts.items(), ends, strict=True)
        }
        self.start = np.zeros(self.variable_count)
        self.lower = np.full(self.variable_count, -np.inf)
        self.upper = np.full(self.variable_count, np.inf)
        self.terms, self.costs, self.rows, self.row_lower, self.row_upper = [], [], [identity[:0]], [], []

    def bound_variables(self, name, lower, upper, start=0.0):
        indices = self.variables[name].indices
        self.lower[indices], self.upper[indices], self.start[indices] = lower, upper, np.clip(start, lower, upper)

    def apply_function(self, function, inputs, parameters=()):
        """Return one expression per output of ``function``; ``inputs`` are linear in the variables."""
        count, output_count = inputs[0].shape[0], function.numel_out(0)
        by_element = np.arange(count * len(inputs)).reshape(len(inputs), count).T.ravel()
        values = np.array([np.broadcast_to(column, count) for column in parameters]).reshape(len(parameters), count)
        self.terms.append(Term(function, sparse.vstack(inputs, format="csr")[by_element], values.T))
        first, self.column_count = self.column_count, self.column_count + count * output_count
        outputs = sparse.eye_array(count * output_count, self.column_count, k=first, format="csr")
        return [outputs[index::output_count] for index in range(output_count)]

    def sum_expressions(self, *expressions):
        widened = [
            sparse.csr_array((each.data, each.indices, each.indptr), shape=(each.shape[0], self.column_count))
            for each in map(sparse.csr_array, expressions)
        ]
        return sum(widened[1:], widened[0])

    def add_constraints(self, *summands, lower=0.0, upper=0.0):
        """Constrain the sum of ``summands``, both parts of it if it is complex, and return the slice of its rows."""
        rows = self.sum_expressions(*summands)
        if np.iscomplexobj(rows):
            rows = sparse.vstack([rows.real, rows.imag], format="csr")
        first = sum(map(len, self.row_lower))
        self.rows.append(rows)
        self.row_lower.append(np.broadcast_to(lower, rows.shape[0]))
        self.row_upper.append(np.broadcast_to(upper, rows.shape[0]))
        return slice(first, first + rows.shape[0])

    def add_cost(self, weights, expression):
        self.costs.append(sparse.csr_array(np.broadcast_to(weights, (1, expression.shape[0]))) @ expression)

    def stack_rows(self):
        return sparse.vstack([self.sum_expressions(rows) for rows in self.rows], format="csr")

    def build_arguments(self):
        row_lower, row_upper = np.concatenate(self.row_lower), np.concatenate(self.row_upper)
        return {"x0": self.start, "lbx": self.lower, "ubx": self.upper, "lbg": row_lower, "ubg": row_upper}


def merge_programs(programs):
    """Return the programs side by side. Variable group ``str(k)`` holds the variables of ``programs[k]``."""
    merged = Program(**{str(index): program.variable_count for index, program in enumerate(programs)})
    for name in ("start", "lower", "upper"):
        setattr(merged, name, np.concatenate([getattr(program, name) for program in programs]))
    terms_by_function, column_groups = {}, []
    for program in programs:
        column_groups.append(np.full(program.variable_count, -1))
        for term in program.terms:
            terms_by_function.setdefault(id(term.function), []).append(term)
            group = list(terms_by_function).index(id(term.function))
            column_groups.append(np.full(len(term.parameters) * term.function.numel_out(0), group))
        merged.row_lower += program.row_lower
        merged.row_upper += program.row_upper
    for terms in terms_by_function.values():
        template = next(iter(terms))
        inputs = [
            sparse.vstack(
                [sparse.csr_array((0, program.variable_count))]
                + [term.inputs for term in program.terms if term.function is template.function]
            )
            for program in programs
        ]
        parameters = np.vstack([term.parameters for term in terms])
        merged.terms.append(replace(template, inputs=sparse.block_diag(inputs, format="csr"), parameters=parameters))
    column_order = np.argsort(np.concatenate(column_groups), kind="stable")
    merged.column_count = len(column_order)
    merged.rows = [sparse.block_diag([program.stack_rows() for program in programs], format="csc")[:, column_order]]
    costs = [program.sum_expressions(*program.costs) for program in programs]
    merged.costs = [sparse.hstack(costs, format="csc")[:, column_order]]
    return merged


def scale_rows(weights, expression):
    return sparse.csr_array(expression.multiply(np.asarray(weights)[:, None]))


def define_function(name, input_count, parameter_count, formula):
    inputs, parameters = casadi.SX.sym("x", input_count), casadi.SX.sym("p", parameter_count)
    outputs = formula(*inputs.elements(), *parameters.elements())
    return casadi.Function(name, [inputs, parameters], [casadi.vertcat(*outputs)], {"cse": True})


SQUARE = define_function("square", 1, 0, lambda value: [value**2])
SQUARED_MAGNITUDE = define_function("squared_magnitude", 2, 0, lambda real, imaginary: [real**2 + imaginary**2])


@dataclass(frozen=True)
class SymbolicProgram:
    x: casadi.MX
    cost_multiplier: casadi.MX
    row_multipliers: casadi.MX
    cost: casadi.MX
    gradient: casadi.MX
    rows: casadi.MX
    jacobian: casadi.MX
    hessian: casadi.MX  # Of the Lagrangian.


def differentiate_program(program):
    cost_weights, row_weights = program.sum_expressions(*program.costs), program.stack_rows()
    x, row_multipliers = casadi.MX.sym("x", program.variable_count), casadi.MX.sym("y", row_weights.shape[0])
    cost_multiplier = casadi.MX.sym("sigma")
    first = program.variable_count
    cost_matrix, jacobian = _convert_matrix(cost_weights[:, :first]), _convert_matrix(row_weights[:, :first])
    cost, gradient, rows, hessian = cost_matrix @ x, cost_matrix, jacobian @ x, casadi.MX(first, first)
    for term in program.terms:
        count = len(term.parameters)
        if count == 0:
            continue
        columns = slice(first, first := first + count * term.function.numel_out(0))
        cost_matrix, row_matrix = _convert_matrix(cost_weights[:, columns]), _convert_matrix(row_weights[:, columns])
        input_matrix = _convert_matrix(term.inputs)
        arguments = (casadi.reshape(casadi.densify(input_matrix @ x), -1, count), casadi.DM(term.parameters.T))
        multipliers = casadi.densify(cost_matrix.T * cost_multiplier + row_matrix.T @ row_multipliers)
        element_jacobian, element_hessian = _differentiate_function(term.function)
        values = casadi.vec(term.function.map(count)(*arguments))
        derivative = _form_block_diagonal(element_jacobian.map(count)(*arguments), count) @ input_matrix
        curvature = element_hessian.map(count)(*arguments, casadi.reshape(multipliers, -1, count))
        if cost_matrix.nnz():
            cost, gradient = cost + cost_matrix @ values, gradient + cost_matrix @ derivative
        rows, jacobian = rows + row_matrix @ values, jacobian + row_matrix @ derivative
        hessian += input_matrix.T @ (_form_block_diagonal(curvature, count) @ input_matrix)
    dense = [casadi.densify(casadi.MX(each)) for each in (cost, gradient.T, rows)]
    return SymbolicProgram(x, cost_multiplier, row_multipliers, *dense, jacobian, hessian)


def create_ipopt_solver(symbolic, options):
    x, p = symbolic.x, casadi.MX.sym("p", 0)
    multipliers = [symbolic.cost_multiplier, symbolic.row_multipliers]
    settings = {
        "grad_f": casadi.Function("gradient", [x, p], [symbolic.cost, symbolic.gradient]),
        "jac_g": casadi.Function("jacobian", [x, p], [symbolic.rows, symbolic.jacobian]),
        "hess_lag": casadi.Function("hessian", [x, p, *multipliers], [casadi.triu(symbolic.hessian)]),
        "no_nlp_grad": True,
        "calc_lam_p": False,
        "print_time": False,
        "ipopt": IPOPT_OPTIONS | options,
    }
    return casadi.nlpsol("solver", "ipopt", {"x": x, "p": p, "f": symbolic.cost, "g": symbolic.rows}, settings)


def get_warm_start(result):
    return {"x0": result["x"], "lam_x0": result["lam_x"], "lam_g0": result["lam_g"]}


@cache
def _differentiate_function(function):
    inputs, parameters = function.sx_in()
    outputs = function(inputs, parameters)
    multipliers = casadi.SX.sym("y", outputs.numel())
    hessian, _ = casadi.hessian(casadi.dot(multipliers, outputs), inputs)
    return (
        casadi.Function("element_jacobian", [inputs, parameters], [casadi.jacobian(outputs, inputs)], {"cse": True}),
        casadi.Function("element_hessian", [inputs, parameters, multipliers], [hessian], {"cse": True}),
    )


def _form_block_diagonal(blocks, count):
    """Move ``count`` blocks of equal sparsity from side by side to the diagonal."""
    block_sparsity = blocks[:, : blocks.size2() // count].sparsity()
    return casadi.sparsity_cast(blocks, casadi.kron(casadi.Sparsity.diag(count), block_sparsity))


def _convert_matrix(matrix):
    matrix = sparse.csc_matrix(matrix, copy=True)
    matrix.sum_duplicates()
    matrix.eliminate_zeros()
    return casadi.DM(matrix) if matrix.nnz else casadi.DM(*matrix.shape)
