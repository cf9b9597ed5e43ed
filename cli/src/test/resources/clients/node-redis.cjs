// Usage: node node-redis.cjs HOST:PORT
const assert = require("node:assert/strict");
const { createClient, WatchError } = require("redis");

async function main() {
  const url = `redis://${process.argv[2]}`;
  const client = await createClient({ url }).connect();
  const rival = await createClient({ url }).connect();

  assert.equal(await client.set("{node}a", "é"), "OK");
  assert.equal(await client.set("{node}a", "2", { condition: "NX" }), null);
  assert.deepEqual(await client.mGet(["{node}a", "absent"]), ["é", null]);
  assert.deepEqual(await Promise.all([1, 2, 3].map((n) => client.incrBy("{node}n", n))), [1, 3, 6]);
  assert.deepEqual(await client.multi().incr("{node}n").get("{node}a").exec(), [7, "é"]);

  await client.watch("{node}n");
  await rival.incr("{node}n");
  await assert.rejects(client.multi().del("{node}n").exec(), WatchError);

  const keys = [];
  for await (const page of client.scanIterator({ MATCH: "{node}*", COUNT: 1 })) keys.push(...page);
  assert.deepEqual(keys, ["{node}a", "{node}n"]);

  const timestamp = await client.sendCommand(["SF.PUT", "{node}a", "new"]);
  assert.deepEqual(await client.sendCommand(["SF.GET", "{node}a"]), ["new", timestamp]);
  assert.equal(await client.mSet({ a: "1", b: "2" }), "OK");
  await assert.rejects(client.mSet({ a: "1", ["b".repeat(9000)]: "2" }), /TOOLARGE/);

  await Promise.all([client.close(), rival.close()]);
  console.log("done");
}

main();
