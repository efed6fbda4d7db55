import pytest

from towline.pilot.node.success.words import WordSearch


@pytest.mark.parametrize(
    ("text", "stream", "found"),
    [
        ("NORMAL END", "NORMAL END", True),
        ("NORMAL END", "STOP NORMAL END\r\n", True),
        ("NORMAL END", "ABNORMAL END, then NORMAL END.", True),
        ("NORMAL END", "\x1b[1m\x1b[32mNORMAL END\x1b[0m", True),
        ("NORMAL END", "✓NORMAL END✓", True),
        ("NORMAL END", "ABNORMAL END", False),
        ("NORMAL END", "NORMAL ENDING", False),
        ("NORMAL END", "NOT_NORMAL END", False),
        ("fertig", "überfertig, éfertig, fertigé", False),
        ("errors: 0", "errors: 07", False),
        ("== done ==", "a== done ==b", True),
        ("a.c", "abc", False),
    ],
)
def test_whole_words_are_found_however_the_stream_is_split(text, stream, found):
    for padding in (b"", b"." * 200):
        data = padding + stream.encode()
        for size in (1, 2, 3, 7, 64, 1000):
            search = WordSearch(text)
            pieces = [data[start : start + size] for start in range(0, len(data), size)]
            assert any(map(search.feed, [*pieces, b""])) == found
