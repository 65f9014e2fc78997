"""A client's schedulers: which to call next, and which are down.

A scheduler is down if its connection fails, or if it stays silent while another answers quickly.
So is one that says that no worker responds to it, while creates are accepted through others,
or a worker responds to another. So is one that does not reach a sandbox which another reaches,
unless each has such a cut. A call then avoids only those that are cut from its own worker.
One whose creates are far slower than the others' is passed over for a while, but is not down.
When all are slow, none is down, so no call is sent twice and no other scheduler is dialled.
"""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections.abc import Callable, Coroutine, Iterator, Sequence

from ._budget import Budget
from ._errors import Unavailable
from ._pace import Quartile
from ._proto import api_pb2 as pb
from ._scheduler import CALL_TIMEOUT_S, OVERDUE_AFTER_S, Credentials, Scheduler

_MAX_IN_USE = 4  # the others are spares, and are not dialled
CONNECT_TIMEOUT_S = 3.0
_CONNECT_STAGGER_S = 0.05
# After another has answered a ping, a suspect has this long, or so many times as long.
_MIN_MARGIN_S, _MARGIN_FACTOR = 0.06, 4
_SECOND_CHANCE_S = 0.02  # for when it was this process that stalled
# A create that was sent this much later than a waiting one, and is accepted, puts the waiting one's
# scheduler in doubt. When all the workers stall, no such create is accepted.
_OVERTAKEN_BY_S = 0.25
# One scheduler that is down is pinged this often, and is up again if it answers within this long.
_REVIVE_EVERY_S, _REVIVE_WITHIN_S = 0.5, 0.2
# A scheduler is cut off from a sandbox if it twice gives no answer within this long, while another
# takes half of that. It is then shunned for a time, since no ping shows that a cut has ended.
_REACH_WITHIN_S, _SHUN_FOR_S = 0.5, 5.0
_LEARN_EVERY_S, _MAX_LEARNED = 5.0, 64
_FORGET_AFTER_S = 120.0  # by when nothing is waiting to call a scheduler that has left
# gRPC reports a cancelled call a moment later, and logs an error if the event loop has closed.
_CLOSE_LINGER_S = 0.005


def _worker(sandbox_id: str) -> str:
    """An ID begins with its cell and its worker's incarnation."""
    return sandbox_id.rsplit("-", 2)[0]


class Pool:
    def __init__(self, addresses: Sequence[str], credentials: Credentials, budget: Budget) -> None:
        self.round_trip_s = 0.0
        """The shortest seen. Every deadline for silence allows for it."""
        self.read_timeouts = 0
        """How often the time for a large reply has been doubled."""
        self.slow_read_at = -math.inf
        """When a read last ended that took longer than the usual time."""
        self.missing = pb.Missing()
        """The cells that were out of reach, when a scheduler last said."""
        self._budget = budget
        self._credentials = credentials
        self._learned: list[Scheduler] = []
        self._learning = False
        self._all = [Scheduler(address, credentials, self) for address in addresses]
        random.shuffle(self._all)
        self._up = list(self._all)
        self._turns = itertools.count()
        self._suspects: set[Scheduler] = set()
        self._last_accepted = -math.inf  # when the latest of the accepted creates was sent
        self._last_create = -math.inf  # when the latest was sent
        self._awaiting_since = math.inf  # when the first create since an acceptance was sent
        self._quick_creates = Quartile()
        self._being_asked: set[Scheduler] = set()
        self._being_compared: set[Scheduler] = set()
        self._calls: dict[object, str] = {}  # the sandbox of each open call that has one
        self._checking_reach = False
        self._cuts: dict[tuple[Scheduler, str], float] = {}  # by worker too, until when
        self._tasks: set[asyncio.Task[object]] = set()

    def pick(self, sandbox_id: str = "") -> Scheduler:
        """Take those in use in turn. If all are down, take all in turn."""
        choices = self._up[:_MAX_IN_USE] or self._all
        if self._cuts:
            choices = [s for s in choices if (s, _worker(sandbox_id)) not in self._cuts] or choices
        now = time.monotonic()
        if now - self._awaiting_since < _OVERTAKEN_BY_S:  # or the quick ones may have hung
            choices = [s for s in choices if s.pace.slow_until <= now] or choices
        return choices[next(self._turns) % len(choices)]

    def note_missing(self, missing: pb.Missing) -> None:
        self.missing.CopyFrom(missing)  # a reference would keep its whole page in memory

    def learn(self, addresses: Sequence[str]) -> None:
        """Take the cluster's list of schedulers, and ask for it again from now on."""
        if not self._learning:
            self._learning = True
            self._spawn(self._keep_learning())
        for gone in [s for s in self._learned if s.down and s.address not in addresses]:
            self._learned.remove(gone)
            self._all.remove(gone)
            self._spawn(self._close_later(gone))
        new = list(set(addresses) - {s.address for s in self._all})
        for address in random.sample(new, min(len(new), _MAX_LEARNED - len(self._learned))):
            scheduler = Scheduler(address, self._credentials, self)
            for schedulers in self._learned, self._all, self._up:
                schedulers.append(scheduler)

    def is_out_of_some_reach(self, sandbox_id: str) -> bool:
        return any(worker == _worker(sandbox_id) for _, worker in self._cuts)

    def any_up(self) -> bool:
        return bool(self._up)

    async def connect(self) -> Unavailable | None:
        """Wait until any scheduler answers. If none does, return an error that says why."""
        problems: dict[Scheduler, str] = {}
        reached = asyncio.Event()

        async def ping(scheduler: Scheduler) -> None:
            problems.setdefault(scheduler, "no answer")
            error = await self._ping(scheduler, CALL_TIMEOUT_S)
            if error:
                problems[scheduler] = str(error)
            else:
                reached.set()

        async def ping_in_turn() -> None:
            for scheduler in itertools.cycle(self._all):
                await self._budget.take()
                self._spawn(ping(scheduler))
                await asyncio.sleep(_CONNECT_STAGGER_S)

        pinging = self._spawn(ping_in_turn())
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(reached.wait(), CONNECT_TIMEOUT_S)
        pinging.cancel()
        if reached.is_set():
            return None
        shown = [f"{s.address} ({why})" for s, why in problems.items()][:_MAX_IN_USE]
        return Unavailable(
            f"no Swarmbox scheduler answered in {CONNECT_TIMEOUT_S:.0f} s at {', '.join(shown)}. "
            "Check SWARMBOX_URL, and SWARMBOX_CA if the cluster uses TLS"
        )

    def suspect(self, scheduler: Scheduler, overdue: bool) -> None:
        """Note that a scheduler has calls waiting, and has said nothing lately."""
        if len(self._up) > 1 and scheduler not in self._suspects:
            self._suspects.add(scheduler)
            probe = self._spawn(self._probe(scheduler, overdue))
            probe.add_done_callback(lambda _: self._suspects.remove(scheduler))

    @contextlib.contextmanager
    def creating(self, scheduler: Scheduler) -> Iterator[Callable[[], None]]:
        """Watch a call that carries creates. Call what it yields when one is accepted."""
        loop, sent_at = asyncio.get_running_loop(), time.monotonic()
        timer: asyncio.TimerHandle
        is_timed = False

        def check() -> None:
            nonlocal timer
            timer = loop.call_later(_OVERTAKEN_BY_S / 2, check)
            overtaken = self._last_accepted > sent_at + _OVERTAKEN_BY_S
            if overtaken and len(self._up) > 1 and scheduler not in self._being_asked:
                self._being_asked.add(scheduler)
                self._spawn(self._leave_if_cut_off(scheduler))

        def accepted() -> None:
            nonlocal is_timed
            if not is_timed:  # the rest of a batch takes longer the larger it is
                is_timed, now = True, time.monotonic()
                self._quick_creates.note(now - sent_at)
                scheduler.pace.note(now - sent_at, self._quick_creates, now)
            self._last_accepted, self._awaiting_since = max(self._last_accepted, sent_at), math.inf

        def check_alone() -> None:
            alone = self._last_create <= sent_at + _OVERTAKEN_BY_S
            if alone and scheduler not in self._being_compared:
                self._being_compared.add(scheduler)
                self._spawn(self._compare(scheduler))

        self._last_create, self._awaiting_since = sent_at, min(self._awaiting_since, sent_at)
        timer = loop.call_later(_OVERTAKEN_BY_S, check)
        lone_timer = loop.call_later(2 * _OVERTAKEN_BY_S, check_alone)
        try:
            yield accepted
        finally:
            timer.cancel()
            lone_timer.cancel()

    @contextlib.contextmanager
    def calling(self, sandbox_id: str) -> Iterator[None]:
        """Watch a call that goes to a sandbox's worker."""
        call = object()
        self._calls[call] = sandbox_id
        if len(self._up) > 1 and not self._checking_reach:
            self._checking_reach = True
            self._spawn(self._keep_checking_reach())
        try:
            yield
        finally:
            self._calls.pop(call, None)

    def mark_down(self, scheduler: Scheduler) -> None:
        if scheduler.down:
            return
        if len(self._up) == len(self._all):
            self._spawn(self._revive())
        scheduler.down = True
        self._up.remove(scheduler)
        scheduler.release_calls()

    def timed_out(self, scheduler: Scheduler) -> None:
        """Let a spare take its place, in case all those in use have hung."""
        if not scheduler.down:
            self._up.remove(scheduler)
            self._up.append(scheduler)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        for scheduler in self._all:
            scheduler.down = True  # so that calls which fail now start no task
        self._up.clear()
        for scheduler in self._all:
            await scheduler.close()
        await asyncio.sleep(_CLOSE_LINGER_S)

    async def _keep_learning(self) -> None:
        while True:
            await asyncio.sleep(_LEARN_EVERY_S)
            await self._ping(random.choice(self._up[:_MAX_IN_USE] or self._all), CALL_TIMEOUT_S)

    async def _close_later(self, scheduler: Scheduler) -> None:
        try:
            await asyncio.sleep(_FORGET_AFTER_S)
        finally:
            await scheduler.close()

    async def _probe(self, suspect: Scheduler, overdue: bool) -> None:
        """Ping a suspect and the others at once, and mark it down if it alone is slow."""
        # If no call is overdue it is most likely well, and one ping with no token shows that.
        if not overdue and not await self._ping(suspect, OVERDUE_AFTER_S + 2 * self.round_trip_s):
            return
        await self._budget.take_next()
        began = time.monotonic()
        own = self._spawn(self._ping(suspect, CALL_TIMEOUT_S))
        others = [s for s in self._up[:_MAX_IN_USE] if s is not suspect]
        pings = {own, *(self._spawn(self._ping(s, CALL_TIMEOUT_S)) for s in others)}
        waiting = pings
        while own in waiting and not any(s.heard_at > began for s in others):
            _, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
        margin_s = max(_MIN_MARGIN_S, _MARGIN_FACTOR * (time.monotonic() - began))
        for timeout_s in margin_s, _SECOND_CHANCE_S:
            await asyncio.wait([own], timeout=timeout_s)
        if suspect.heard_at < began and any(s.heard_at > began for s in others):
            self.mark_down(suspect)
        for ping in pings:
            ping.cancel()

    async def _leave_if_cut_off(self, scheduler: Scheduler) -> None:
        await self._budget.take_next()
        await self._ping(scheduler, CALL_TIMEOUT_S)
        if scheduler.workers_silent:
            self.mark_down(scheduler)
        await asyncio.sleep(_REVIVE_EVERY_S)
        self._being_asked.remove(scheduler)

    async def _compare(self, scheduler: Scheduler) -> None:
        """No later create can overtake a slow one, so a worker's response stands in for that."""
        if others := [s for s in self._up[:_MAX_IN_USE] if s is not scheduler]:
            await self._budget.take_next()
            await self._ping(scheduler, CALL_TIMEOUT_S)
            if scheduler.workers_silent and await random.choice(others).worker_responds():
                await self._ping(scheduler, CALL_TIMEOUT_S)  # a stall may just have ended
                if scheduler.workers_silent:
                    self.mark_down(scheduler)
        self._being_compared.remove(scheduler)

    async def _keep_checking_reach(self) -> None:
        while True:
            earlier = list(self._calls)
            await asyncio.sleep(_REACH_WITHIN_S)
            self._cuts = {cut: end for cut, end in self._cuts.items() if end > time.monotonic()}
            slow = [call for call in earlier if call in self._calls]
            unexplained = [c for c in slow if not self.is_out_of_some_reach(self._calls[c])]
            if slow and (len(self._up) > 1 or self._cuts):
                call = random.choice(unexplained or slow)
                if await self._leave_those_cut_off_from(self._calls[call]):
                    self._calls.pop(call, None)  # or a read that fills each link would never end

    async def _leave_those_cut_off_from(self, sandbox_id: str) -> bool:
        """Return whether there were any."""
        in_use, within_s = self._up[:_MAX_IN_USE], _REACH_WITHIN_S + 4 * self.round_trip_s
        known = {*in_use, *(s for s, _ in self._cuts)}
        reaching: set[Scheduler] = set()

        async def is_cut_off(suspect: Scheduler) -> bool:
            if await suspect.reaches(sandbox_id, within_s) is not False:
                return False
            others = [s for s in known if s is not suspect]
            reached = await asyncio.gather(*(s.reaches(sandbox_id, within_s / 2) for s in others))
            reaching.update(itertools.compress(others, reached))
            # It is asked again, since a stall may just have ended.
            return any(reached) and await suspect.reaches(sandbox_id, within_s) is False

        suspects = [s for s in in_use if (s, _worker(sandbox_id)) not in self._cuts]
        found = await asyncio.gather(*map(is_cut_off, suspects))
        cut_off, until = list(itertools.compress(suspects, found)), time.monotonic() + _SHUN_FOR_S
        self._cuts |= {(s, _worker(sandbox_id)): until for s in cut_off}
        if set(self._up) - {s for s, _ in self._cuts}:
            for scheduler in cut_off:
                scheduler.shunned_until = until
                self.mark_down(scheduler)
        elif cut_off:
            for scheduler in reaching:
                self._bring_up(scheduler)
            for scheduler in cut_off:
                scheduler.release_calls(even_if_up=True)
        return bool(cut_off)

    def _bring_up(self, scheduler: Scheduler) -> None:
        if scheduler.down and scheduler in self._all:  # it may have been forgotten
            scheduler.down, scheduler.shunned_until = False, -math.inf
            self._up.append(scheduler)

    async def _revive(self) -> None:
        """Ping those that are down, one at a time, until none is."""
        for turn in itertools.count():
            if len(self._up) == len(self._all):
                return
            scheduler = self._all[turn % len(self._all)]
            if scheduler.down:
                await asyncio.sleep(_REVIVE_EVERY_S)
                await self._budget.take_next()
                error = await self._ping(scheduler, _REVIVE_WITHIN_S + 2 * self.round_trip_s)
                cut_off = scheduler.workers_silent or time.monotonic() < scheduler.shunned_until
                if not error and not cut_off:
                    self._bring_up(scheduler)

    async def _ping(self, scheduler: Scheduler, timeout_s: float) -> Unavailable | None:
        began = time.monotonic()
        error = await scheduler.ping(timeout_s)
        if not error:
            took_s = time.monotonic() - began
            self.round_trip_s = min(self.round_trip_s or took_s, took_s)
        return error

    def _spawn(self, work: Coroutine[None, None, object]) -> asyncio.Task[object]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task
