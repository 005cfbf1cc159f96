"""Forwards a TCP and UDP port, as a container's published port does, and records the traffic."""

import selectors
import socket
import threading
from contextlib import suppress


class PortRelay:
    def __init__(self, public_address: tuple[str, int], private_address: tuple[str, int]) -> None:
        self.traffic = {socket.SOCK_STREAM: bytearray(), socket.SOCK_DGRAM: bytearray()}
        self._private_address = private_address
        self._listener = socket.create_server(public_address)
        self._public_datagrams = socket.socket(type=socket.SOCK_DGRAM)
        self._public_datagrams.bind(public_address)
        self._private_datagrams: dict[object, socket.socket] = {}
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._listener, selectors.EVENT_READ, self._accept_connection)
        self._selector.register(self._public_datagrams, selectors.EVENT_READ, self._forward_request)
        self._is_stopping = False
        self._thread = threading.Thread(target=self._run_loop)

    def __enter__(self) -> "PortRelay":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopping = True
        self._thread.join()
        for key in self._selector.get_map().values():
            key.fileobj.close()
        self._selector.close()

    def get_port(self) -> int:
        return self._listener.getsockname()[1]

    def _run_loop(self) -> None:
        while not self._is_stopping:
            for key, _ in self._selector.select(0.1):
                with suppress(OSError):
                    key.data()

    def _accept_connection(self) -> None:
        public, _ = self._listener.accept()
        try:
            private = socket.create_connection(self._private_address)
        except OSError:
            public.close()
            return
        self._selector.register(public, selectors.EVENT_READ, lambda: self._forward_stream(public, private))
        self._selector.register(private, selectors.EVENT_READ, lambda: self._forward_stream(private, public))

    def _forward_stream(self, source: socket.socket, destination: socket.socket) -> None:
        with suppress(ConnectionError):
            if data := source.recv(1 << 16):
                self.traffic[socket.SOCK_STREAM] += data
                destination.sendall(data)
                return
        for end in (source, destination):
            self._selector.unregister(end)
            end.close()

    def _forward_request(self) -> None:
        data, sender = self._public_datagrams.recvfrom(1 << 16)
        if sender not in self._private_datagrams:
            private = self._private_datagrams[sender] = socket.socket(type=socket.SOCK_DGRAM)
            self._selector.register(private, selectors.EVENT_READ, lambda: self._forward_reply(sender))
        self._private_datagrams[sender].sendto(data, self._private_address)

    def _forward_reply(self, receiver: object) -> None:
        data = self._private_datagrams[receiver].recv(1 << 16)
        self.traffic[socket.SOCK_DGRAM] += data
        self._public_datagrams.sendto(data, receiver)
