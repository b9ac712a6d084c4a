"""Records sandboxes' usage through a Plimsoll agent, and reads a cell."""

from .agent import Agent
from .cell import Cell, Page, Window
from .change import Change, Size, Step, Uptime, now
from .events import Event, Name, Sandbox
from .tracker import Tracker
from .transport import Error, tls_context

__all__ = [
    "Agent", "Cell", "Change", "Error", "Event", "Name", "Page", "Sandbox", "Size", "Step", "Tracker", "Uptime", "Window",
    "now", "tls_context",
]
