"""The options that the operator's commands share, and how those commands reach the cluster."""

import functools
import inspect
import sys
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from maskvote.cli.output import print_json
from maskvote.errors import InputError

if TYPE_CHECKING:
    from maskvote.cloud.api.client import ApiClient
    from maskvote.cloud.api.registry_view import Registry
    from maskvote.cloud.state.commands import Command
    from maskvote.provisioning.authority import Authority

DEFAULT_TIMEOUT_S = 20.0

TimeoutOption = Annotated[float, typer.Option(min=0, max=86400, help="How long to try the cloud nodes.")]
CommandIdOption = Annotated[
    str | None, typer.Option(help="Repeating a command with the same ID applies it only once.")
]
CsvOption = Annotated[bool, typer.Option("--csv", help="Print CSV.")]
LimitOption = Annotated[int, typer.Option(min=1, max=2_000_000, help="The most rows to print.")]
AuthorityOption = Annotated[
    Path | None,
    typer.Option(
        "--authority",
        envvar="MASKVOTE_AUTHORITY",
        help="The authority directory. Default: the one that `init` wrote beside the credentials.",
    ),
]


@dataclass(frozen=True)
class Session:
    """Each field is a command-line option of the commands that take a Session."""

    credentials: Annotated[
        Path | None,
        typer.Option(
            "--credentials",
            "-c",
            envvar="MASKVOTE_CREDENTIALS",
            help="An operator's bundle, or the output directory of `init`.",
        ),
    ] = None
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S
    is_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False

    @functools.cached_property
    def client(self) -> "ApiClient":
        from maskvote.cloud.api.client import ApiClient, OperatorConfig
        from maskvote.protocol.config import load_config
        from maskvote.runtime.credentials import find_validity_problem

        config_file = find_operator_config(self.credentials)
        client = ApiClient(config_file, self.timeout_s)
        client.keeps_selection = isinstance(
            self, FleetSession
        )  # These commands are brief, and replace no node.
        if problem := find_validity_problem(load_config(config_file, OperatorConfig).certificate_file):
            raise InputError(problem)
        return client

    def get_registry(self) -> "Registry":
        from maskvote.cloud.api.registry_view import Registry

        return self.client.get_view("registry", Registry)

    def find_authority(self, directory: Path | None) -> Path:
        if directory is None:
            directory = self.client.config_file.resolve().parent.parent.parent / "authority"
            if not directory.is_dir():
                raise InputError(
                    "this command needs the root key: pass --authority or set MASKVOTE_AUTHORITY"
                )
        return directory

    def load_authority(self, directory: Path | None) -> "Authority":
        from maskvote.provisioning.authority import load_authority

        directory = self.find_authority(directory)
        authority, anchor = load_authority(directory), self.client.known_clouds.anchor
        if authority.anchor != anchor:
            raise InputError(
                f"{directory}: cluster_id is {authority.config.cluster_id}, expected "
                f"{anchor.cluster_id.hex()}"
            )
        return authority


@dataclass(frozen=True)
class ChangeSession(Session):
    reason: Annotated[str, typer.Option(help="A note for the audit trail.")] = ""
    command_id: CommandIdOption = None

    def commit_command(self, command: "Command", message: str, command_id: str | None = None) -> None:
        """Commit `command` and print the result, with `message` unless the output is JSON."""
        is_immediate = isinstance(self, FleetSession) and self.is_immediate
        result = self.client.run_command(command, self.reason, self.command_id or command_id, is_immediate)
        if self.is_json:
            print_json(result)
        else:
            print(f"Committed as entry {result.entry_index}; the version is {result.version}. {message}")
            if result.alarm_ids:
                print(f"Alarms: {', '.join(result.alarm_ids)}")


@dataclass(frozen=True)
class FleetSession(ChangeSession):
    is_immediate: Annotated[
        bool, typer.Option("--now", help="End the open round, whose votes become late, and apply it at once.")
    ] = False


def find_operator_config(path: Path | None) -> Path:
    if path is None:
        raise InputError("pass --credentials or set MASKVOTE_CREDENTIALS to an operator's bundle")
    for candidate in (path, path / "operator.toml", path / "operators/admin/operator.toml"):
        if candidate.is_file():
            return candidate
    raise InputError(f"--credentials {path}: found no operator.toml there or in operators/admin")


def _require_decoded_arguments(values: Iterable[object]) -> None:
    """Python keeps an argument's undecodable bytes as surrogates, which no request can carry."""
    for value in values:
        for text in value if isinstance(value, list | tuple) else [value]:
            if isinstance(text, str) and any("\ud800" <= character <= "\udfff" for character in text):
                raise InputError(
                    f"argument {text!a} is not valid {sys.getfilesystemencoding()}, the locale's encoding; "
                    "use a UTF-8 locale, or set PYTHONUTF8=1"
                )


def expand_session(command: Callable[..., None]) -> Callable[..., None]:
    """Replace a leading Session parameter with that class's options, which Typer cannot group by itself."""
    first, *own = inspect.signature(command).parameters.values()
    if first.name != "session":
        return command
    shared = list(inspect.signature(first.annotation).parameters.values())

    @functools.wraps(command)
    def run_command(**values: Any) -> None:
        _require_decoded_arguments(values.values())
        command(first.annotation(**{option.name: values.pop(option.name) for option in shared}), **values)

    parameters = [parameter.replace(kind=inspect.Parameter.KEYWORD_ONLY) for parameter in (*own, *shared)]
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command
