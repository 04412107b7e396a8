"""Lists the user's code that a function may call, as far as its names, closure and receiver show."""

import functools
from collections.abc import Container, Mapping
from types import CodeType, FunctionType, MethodType, ModuleType

from torch import nn

from livestage.compute.state.object_graph import CellNode, get_user_package


def list_reachable_code(root: object, packages: Container[str] | None = None) -> list[CodeType]:
    """With `packages`, only their functions are entered."""
    functions: dict[FunctionType, list[CodeType]] = {}
    pending: list[tuple[object, list[object]]] = [(root, [])]
    while pending:
        value, owners = pending.pop()
        if isinstance(value, MethodType):
            pending.append((value.__func__, [value.__self__]))
        elif isinstance(value, functools.partial):
            pending.append((value.func, [*value.args, *value.keywords.values()]))
        elif isinstance(value, staticmethod | classmethod):
            pending.append((value.__func__, owners))
        elif isinstance(value, property):
            pending.append((value.fget, owners))
        elif isinstance(value, FunctionType):
            if value not in functions:
                package = get_user_package(value)
                is_entered = package is not None and (packages is None or package in packages)
                functions[value] = _list_nested_code(value.__code__) if is_entered else []
                pending += _list_references(value, functions[value], owners)
        elif callable(value) and get_user_package(type(value)):
            pending.append((type(value).__call__, [value]))
    return [code for codes in functions.values() for code in codes]


def _list_nested_code(code: CodeType) -> list[CodeType]:
    children = (item for item in code.co_consts if isinstance(item, CodeType))
    return [code, *(item for child in children for item in _list_nested_code(child))]


def _list_references(
    function: FunctionType, codes: list[CodeType], owners: list[object]
) -> list[tuple[object, list[object]]]:
    """Return each value that `function` names, with the objects whose methods that value may call."""
    names = sorted({name for code in codes for name in code.co_names})
    values = [CellNode("", cell).initial for cell in function.__closure__ or ()]
    values += [function.__globals__[name] for name in names if name in function.__globals__]
    owners = list({id(item): item for item in (*owners, *values)}.values())
    members = [
        member for item in owners for member in (item.modules() if isinstance(item, nn.Module) else [item])
    ]
    namespaces: list[Mapping[str, object]] = [
        vars(base) for kind in dict.fromkeys(map(type, members)) for base in kind.__mro__
    ]
    namespaces += [vars(item) for item in values if isinstance(item, ModuleType | type)]
    values += [namespace[name] for namespace in namespaces for name in names if name in namespace]
    return [(value, owners) for value in values]
