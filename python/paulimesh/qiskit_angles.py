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
    try:
        scales = [convert_real_number(expression.gradient(parameter)) for parameter in parameters]
        offset = evaluate_expression(expression, parameters, 0.0)
        # A constant derivative is not sufficient: sign(x) has one.
        magnitude = abs(offset) + sum(map(abs, scales))
        is_linear = all(
            math.isclose(
                evaluate_expression(expression, parameters, value),
                offset + value * sum(scales),
                abs_tol=1e-9 * magnitude,
            )
            for value in (-97.0, 97.0)
        )
    except (TypeError, RuntimeError, ZeroDivisionError):  # A derivative has free parameters, or does not exist.
        is_linear = False
    if not is_linear:
        raise NonlinearParameterError(f"the angle {expression} is not linear in its parameters; bind them first")
    names = [parameter.name for parameter in parameters]
    return {"parameters": dict(zip(names, scales, strict=True)), "offset": offset}


def evaluate_expression(expression: Any, parameters: list[Any], value: float) -> float:
    return convert_real_number(expression.bind(dict.fromkeys(parameters, value)))
