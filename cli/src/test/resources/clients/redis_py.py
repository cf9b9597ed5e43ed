"""Usage: python3 redis_py.py HOST:PORT"""
import sys
import unittest

import redis

client = redis.Redis.from_url(f"redis://{sys.argv[1]}")
check = unittest.TestCase()

check.assertTrue(client.set("{py}a", b"\x00\xff"))
check.assertIsNone(client.set("{py}a", "2", nx=True))
check.assertEqual(client.mget("{py}a", "absent"), [b"\x00\xff", None])
check.assertEqual(client.pipeline(transaction=False).incr("{py}n").incr("{py}n", 5).execute(), [1, 6])
check.assertEqual(client.pipeline().incr("{py}n").get("{py}a").execute(), [7, b"\x00\xff"])

with client.pipeline() as transaction, check.assertRaises(redis.WatchError):
    transaction.watch("{py}n")
    client.incr("{py}n")
    transaction.multi()
    transaction.delete("{py}n").execute()

check.assertEqual(list(client.scan_iter(match="{py}*", count=1)), [b"{py}a", b"{py}n"])
check.assertIn("redis_version", client.info())
check.assertIn("get", client.command())

timestamp = client.execute_command("SF.PUT", "{py}a", "new")
check.assertEqual(client.execute_command("SF.GET", "{py}a"), [b"new", timestamp])
check.assertTrue(client.mset({"a": 1, "b": 2}))
with check.assertRaisesRegex(redis.ResponseError, "TOOLARGE"):
    client.mset({"a": 1, "b" * 9000: 2})
print("done")
