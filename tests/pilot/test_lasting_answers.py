import asyncio
import itertools

import pytest

import towline.pilot.image  # noqa: F401, since `software` cannot be the first part to be imported
from towline.pilot.software.lasting import LastingAnswers


@pytest.mark.parametrize(("is_lasting", "expected"), [(True, [0, 0, 0, 0]), (False, [0, 1, 2, 3])])
async def test_only_an_answer_that_lasts_is_shared(is_lasting, expected):
    answers, counter = LastingAnswers(), itertools.count()

    async def work():
        await asyncio.sleep(0)
        return next(counter), is_lasting

    at_once = await asyncio.gather(*(answers.get("libm", work) for _ in range(3)))
    assert [*at_once, await answers.get("libm", work)] == expected
    assert await answers.get("libz", work) == expected[-1] + 1


async def test_a_failure_is_only_that_of_its_own_caller():
    answers = LastingAnswers()

    async def fail():
        await asyncio.sleep(0)
        raise PermissionError

    asked = answers.get("libm", fail), answers.get("libm", lambda: asyncio.sleep(0, ("found", True)))
    first, second = await asyncio.gather(*asked, return_exceptions=True)
    assert isinstance(first, PermissionError) and second == "found"
