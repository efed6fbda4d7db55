"""Frames on a byte stream: a 4-byte length, and that many bytes.

Channels, the stores' wire and the routers differ in how they wait for their sockets, and share this.
"""

import struct

from towline.net.link import TAG_BYTES, Buffer, Cipher

LENGTH_BYTES = 4
SEALED_OVERHEAD_BYTES = LENGTH_BYTES + TAG_BYTES
BIG_ENDIAN, LITTLE_ENDIAN = struct.Struct(">I"), struct.Struct("<I")


class PlainFrames:
    """Both directions of one connection. What is wrong with a frame is raised as ConnectionError."""

    overhead_bytes = LENGTH_BYTES

    def __init__(self, length: struct.Struct = BIG_ENDIAN) -> None:
        self._length = length

    def pieces(self, contents: Buffer, buffer: memoryview) -> list[Buffer]:
        """What to send, in order. It may lie in `buffer`, which has room for the whole frame."""
        return [self._length.pack(len(contents)), contents]

    def size_at(self, data: Buffer, start: int, most_contents_bytes: int) -> int:
        """The whole size of the frame that begins at `start`. Only its length need have arrived."""
        size: int = LENGTH_BYTES + self._length.unpack_from(data, start)[0]
        if not 0 <= size - self.overhead_bytes <= most_contents_bytes:
            raise ConnectionError(f"a frame of {size} bytes is too long or too short")
        return size

    def open_into(self, frame: memoryview, buffer: memoryview) -> memoryview:
        """The contents of a whole frame. They may lie in `buffer`, which has room for them."""
        return frame[LENGTH_BYTES:]


class SealedFrames(PlainFrames):
    """Encrypted with a link's keys. Frames must be opened in the order in which they were sealed."""

    overhead_bytes = SEALED_OVERHEAD_BYTES

    def __init__(self, send_key: bytes, receive_key: bytes, length: struct.Struct = BIG_ENDIAN) -> None:
        super().__init__(length)
        self._sealer, self._opener = Cipher(send_key), Cipher(receive_key)

    def seal(self, contents: Buffer, buffer: memoryview | None = None) -> memoryview:
        size = len(contents) + SEALED_OVERHEAD_BYTES
        frame = buffer[:size] if buffer else memoryview(bytearray(size))
        self._length.pack_into(frame, 0, size - LENGTH_BYTES)
        self._sealer.seal_into(contents, frame[LENGTH_BYTES:])
        return frame

    def pieces(self, contents: Buffer, buffer: memoryview) -> list[Buffer]:
        return [self.seal(contents, buffer)]

    def open(self, frame: memoryview) -> bytes:
        return self._opener.open(frame[LENGTH_BYTES:])

    def open_into(self, frame: memoryview, buffer: memoryview) -> memoryview:
        contents = buffer[: len(frame) - SEALED_OVERHEAD_BYTES]
        self._opener.open_into(frame[LENGTH_BYTES:], contents)
        return contents
