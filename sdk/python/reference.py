"""Prints docs/python.md, from the SDK's signatures and docstrings: `make python-reference`."""

import ast
import itertools
from collections.abc import Iterator
from pathlib import Path

import swarmbox

Function = ast.FunctionDef | ast.AsyncFunctionDef
# Their methods are those of their asyncio twins.
BLOCKING = {"Client", "Run", "Sandbox", "Command", "Shell"}
FIRST = [
    "AsyncClient",
    "AsyncRun",
    "AsyncSandbox",
    "AsyncCommand",
    "AsyncShell",
    "ExecOptions",
    "Job",
]
PREFACE = """# Python reference

`make python-reference` makes this page from the SDK's docstrings.
[The guide](../sdk/python/README.md) has examples.

`Client`, `Run`, `Sandbox`, `Command` and `Shell` are blocking twins of the `Async` classes below.
"""


def in_one_line(text: str | None) -> str:
    return " ".join((text or "").split())


def signature(function: Function, name: str) -> str:
    if any(ast.unparse(each) == "property" for each in function.decorator_list):
        return f"{name}: {ast.unparse(function.returns or ast.Constant(None))}"
    arguments = ast.unparse(function.args).removeprefix("self").removeprefix(", ")
    returns = ast.unparse(function.returns or ast.Constant(None))
    waits = isinstance(function, ast.AsyncFunctionDef) and not returns.startswith(
        ("AsyncGenerator", "AsyncIterator")
    )
    text = f"{'await ' * waits}{name}({arguments})" + f" -> {returns}" * (returns != "None")
    return text.replace("'Async", "Async").replace("Sandbox'", "Sandbox")


def members(of: ast.ClassDef) -> Iterator[tuple[str, str]]:
    """Yield how each public one is declared, and its docstring."""
    for node, following in itertools.zip_longest(of.body, of.body[1:]):
        if isinstance(node, Function) and (node.name == "__init__" or node.name[0] != "_"):
            name = of.name if node.name == "__init__" else node.name
            yield signature(node, name), in_one_line(ast.get_docstring(node))
        elif isinstance(node, ast.AnnAssign | ast.Assign) and ast.unparse(node)[0] != "_":
            said = following.value if isinstance(following, ast.Expr) else None
            text = str(said.value) if isinstance(said, ast.Constant) else ""
            yield ast.unparse(node).partition(" = field(")[0], in_one_line(text)


def describe(node: ast.ClassDef | Function) -> Iterator[str]:
    yield f"## {node.name}\n"
    if not isinstance(node, ast.ClassDef):
        yield f"`{signature(node, node.name)}`\n\n{in_one_line(ast.get_docstring(node))}\n"
        return
    bases = [name for name in map(ast.unparse, node.bases) if name in swarmbox.__all__]
    about = "".join(f"A kind of [`{name}`](#{name.lower()}). " for name in bases)
    yield about + (ast.get_docstring(node) or "") + "\n"
    for declared, text in members(node):
        if node.name == "AsyncClient" or not declared.startswith(f"{node.name}("):
            yield f"- `{declared}`" + f"<br>{text}" * bool(text)
    yield ""


def main() -> None:
    defined = {
        node.name: node
        for path in Path(swarmbox.__file__).parent.glob("_*.py")
        for node in ast.parse(path.read_text()).body
        if isinstance(node, ast.ClassDef | Function)
    }
    names = FIRST + sorted(defined.keys() & set(swarmbox.__all__) - BLOCKING - set(FIRST))
    lines = [PREFACE, ", ".join(f"[{name}](#{name.lower()})" for name in names) + "\n"]
    lines += itertools.chain.from_iterable(describe(defined[name]) for name in names)
    print("\n".join(lines).replace("\n\n\n", "\n\n").rstrip())


if __name__ == "__main__":
    main()
