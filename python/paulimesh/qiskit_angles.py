"""Converts Qiskit's gate parameters to the angles of a job file."""

import math
from typing import Any

from qiskit.circuit import Parameter, ParameterExpression

from paulimesh.errors import InvalidInputError, NonlinearParameterError

Angle = float | dict[str, Any]


def convert_angle(cache: dict[object, Angle], value: Any) -> Angle:
    """Return a number, or `{"parameters": {name: scale}, "offset": number}` for a linear expression."""
    if isinstance(value, float):
        return value
    if isinstance(value, Parameter):
        return {"parameters": {value.name: 1.0}}
    if isinstance(value, ParameterExpression) and (parameters := value.parameters):
        key = (str(value), *parameters)  # The text is exact, whereas == on expressions has a tolerance.
        if key not in cache:
            cache[key] = convert_linear_expression(value)
        return cache[key]
    return convert_real_number(value)


def convert_real_number(value: Any) -> float:
    number = complex(value)
    if number.imag != 0:
        raise InvalidInputError(f"the angle {value} is not real")
    return number.real


def convert_linear_expression(expression: Any) -> Angle:
    parameters = sorted(expression.parameters, key=lambda parameter: parameter.name)
    names = [parameter.name for parameter in parameters]
    try:
        scales = [convert_real_number(expression.gradient(parameter)) for parameter in parameters]
        offset = evaluate_expression(expression, parameters, [0.0] * len(names))
        is_linear = matches_linear_function(expression, parameters, scales, offset)
        if not is_linear:  # Qiskit 2.4 has the derivative 0 for conj(x).
            unit_vectors = ([float(name == other) for other in names] for name in names)
            scales = [evaluate_expression(expression, parameters, vector) - offset for vector in unit_vectors]
            is_linear = matches_linear_function(expression, parameters, scales, offset)
    except (TypeError, RuntimeError, ZeroDivisionError):  # A derivative has free parameters, or does not exist.
        is_linear = False
    if not is_linear:
        raise NonlinearParameterError(f"the angle {expression} is not linear in its parameters; bind them first")
    return {"parameters": dict(zip(names, scales, strict=True)), "offset": offset}


def matches_linear_function(expression: Any, parameters: list[Any], scales: list[float], offset: float) -> bool:
    """Compare the two at points whose coordinates differ, so that the errors of two scales do not cancel."""
    magnitude = abs(offset) + sum(map(abs, scales))
    for factor in (-97.0, 89.0):
        values = [factor * (1 + math.sin(factor * (index + 1) ** 2) / 2) for index in range(len(parameters))]
        expected = offset + math.fsum(scale * value for scale, value in zip(scales, values, strict=True))
        if not math.isclose(evaluate_expression(expression, parameters, values), expected, abs_tol=1e-9 * magnitude):
            return False
    return True


def evaluate_expression(expression: Any, parameters: list[Any], values: list[float]) -> float:
    return convert_real_number(expression.bind(dict(zip(parameters, values, strict=True))))
