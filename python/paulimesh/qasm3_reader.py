"""Reads OpenQASM 3 with Qiskit's importer and the reference parser, which costs 5 ms per gate by default."""

from contextlib import suppress
from functools import cache
from typing import Any

import openqasm3
import qiskit_qasm3_import
from antlr4 import CommonTokenStream, InputStream, PredictionMode
from antlr4.error.ErrorListener import ErrorListener
from openqasm3.parser import QASM3ParsingError, QASMNodeVisitor, qasm3Lexer, qasm3Parser
from qiskit import QuantumCircuit
from qiskit.exceptions import QiskitError
from qiskit_qasm3_import.converter import ConvertVisitor

from paulimesh.errors import InvalidInputError

IMPORT_ERRORS = (QASM3ParsingError, qiskit_qasm3_import.ConversionError, QiskitError)


class RaisingErrorListener(ErrorListener):  # type: ignore[misc]
    def syntaxError(self, _recognizer: Any, _symbol: Any, line: int, column: int, message: str, _error: Any) -> None:
        raise QASM3ParsingError(f"line {line}, column {column + 1}: {message}")


class RepeatedGateConverter(ConvertVisitor):  # type: ignore[misc]
    """Converts a global gate statement once, however often `program` lists it. Global names cannot be rebound."""

    def __init__(self, program: Any) -> None:
        super().__init__()
        self._instructions: dict[int, list[Any] | None] = dict.fromkeys(map(id, program.statements))

    def visit(self, node: Any, context: Any) -> Any:
        if (instructions := self._instructions.get(id(node))) is not None:
            for instruction in instructions:
                context.circuit._append(instruction)  # Qiskit's documented method for validated instructions.
            return context
        if not isinstance(node, openqasm3.ast.QuantumGate) or id(node) not in self._instructions:
            return super().visit(node, context)
        start = len(context.circuit.data)
        context = super().visit(node, context)
        self._instructions[id(node)] = context.circuit.data[start:]
        return context


def parse_with_mode(source: str, prediction_mode: Any) -> Any:
    lexer = qasm3Lexer(InputStream(source))
    parser = qasm3Parser(CommonTokenStream(lexer))
    parser._interp.predictionMode = prediction_mode
    for recognizer in (lexer, parser):
        recognizer.removeErrorListeners()
        recognizer.addErrorListener(RaisingErrorListener())
    tree = parser.program()
    # The visitor fails on a text without tokens.
    return QASMNodeVisitor().visitProgram(tree) if tree.stop else openqasm3.ast.Program([])


def parse_program(source: str) -> Any:
    # ANTLR's SLL mode is over 10 times faster, and gives either the tree of its LL mode or a syntax error.
    with suppress(QASM3ParsingError):
        return parse_with_mode(source, PredictionMode.SLL)
    return parse_with_mode(source, PredictionMode.LL)


def parse_distinct_lines(source: str) -> Any:
    """Parse each distinct line after the last block once. Raises if a statement there spans several lines."""
    lines = source.split("\n")
    block_end = max((index + 1 for index, line in enumerate(lines) if "}" in line or "*/" in line), default=0)
    parse_statements = cache(lambda text: parse_program(text).statements)
    chunks = ["\n".join(lines[:block_end]), *lines[block_end:]]
    return openqasm3.ast.Program([statement for chunk in chunks for statement in parse_statements(chunk)])


def read_qasm3(source: str) -> QuantumCircuit:
    source = source.removeprefix("\N{BYTE ORDER MARK}")
    with suppress(*IMPORT_ERRORS):
        program = parse_distinct_lines(source)
        return RepeatedGateConverter(program).convert(program).circuit
    try:  # Parsing the whole text also gives an error its line number.
        return qiskit_qasm3_import.convert(parse_program(source))
    except IMPORT_ERRORS as error:
        raise InvalidInputError(f"invalid OpenQASM 3 program: {error}") from error
