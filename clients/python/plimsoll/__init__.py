"""Records sandboxes' usage through a Plimsoll agent, and reads a cell and its bills."""

from .agent import Agent
from .biller import Biller, BillsPage, BillWindow, PassedHost, Setback
from .cell import Cell, Page, Window
from .change import Change, Size, Step, Uptime, now
from .events import Event, Name, Sandbox
from .tracker import Stopped, Tracker
from .transport import Error, tls_context

__all__ = [
    "Agent", "BillWindow", "Biller", "BillsPage", "Cell", "Change", "Error", "Event", "Name", "Page", "PassedHost", "Sandbox",
    "Setback", "Size", "Step", "Stopped", "Tracker", "Uptime", "Window", "now", "tls_context",
]
