import re
from pathlib import Path

COMMANDS_PAGE = Path(__file__).resolve().parents[2] / "docs/commands.md"


def list_help_texts(run_command, words=()):
    """Yield the words and the help text of a command and of all its subcommands."""
    text = run_command(*words, "--help").stdout
    yield words, text
    subcommand_section = text.partition("\nSubcommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  ([a-z-]+)", subcommand_section, re.MULTILINE):
        # The help text of `plot` comes from the Python package, whose tests cover it.
        if name != "plot":
            yield from list_help_texts(run_command, (*words, name))


def test_every_command_is_in_the_manual_and_describes_its_options(run_command):
    manual = COMMANDS_PAGE.read_text()
    help_texts = dict(list_help_texts(run_command))
    assert ("run",) in help_texts
    for words, text in help_texts.items():
        assert " ".join(["`paulimesh", *words]) in manual
        # A description starts in column 30, on the option's line or on the next one.
        for entry in re.findall(r"^  -.*(?:\n {30}.*)?", text, re.MULTILINE):
            assert re.search(r"^(.{30}|.*\n {30})\S", entry), (words, entry)
