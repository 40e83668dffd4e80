import asyncio

from fedanswer.member.silo.admin.feed import Feed


async def test_generator_may_reuse_its_mapping():
    def generate_records():
        record = {}
        for index in range(300):
            record["id"] = index
            yield record

    records = await asyncio.to_thread(list, Feed(generate_records()))
    assert [record["id"] for record in records] == list(range(300))
