"""Lets coroutines wait for native operations, with one descriptor per event loop and no thread."""

import asyncio
import itertools
import weakref

from batchstore import _native


class _Waiters:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = _native.CompletionQueue()
        self.tokens = itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.queue.get_descriptor(), self._resolve_futures)

    def _resolve_futures(self) -> None:
        for token in self.queue.take_tokens():
            if (future := self.futures.get(token)) and not future.done():
                future.set_result(None)


_waiters: "weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters]" = weakref.WeakKeyDictionary()


async def wait_for_operation(operation: _native.Operation) -> None:
    if operation.is_complete():
        return
    loop = asyncio.get_running_loop()
    waiters = _waiters.get(loop) or _waiters.setdefault(loop, _Waiters(loop))
    token = next(waiters.tokens)
    waiters.futures[token] = loop.create_future()
    try:
        operation.add_subscriber(waiters.queue, token)
        await waiters.futures[token]
    finally:
        del waiters.futures[token]
