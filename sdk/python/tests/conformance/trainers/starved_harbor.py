"""Harbor's environment, on a host that starves every command."""

from swarmbox.harbor_provider import SwarmboxEnvironment

from . import starving

__all__ = ["SwarmboxEnvironment"]

starving.every_command()
