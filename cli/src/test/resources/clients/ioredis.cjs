// Usage: node ioredis.cjs HOST:PORT
const assert = require("node:assert/strict");
const Redis = require("ioredis");

async function main() {
  const client = new Redis(process.argv[2]);
  const rival = new Redis(process.argv[2]);

  assert.equal(await client.set("{io}a", "é"), "OK");
  assert.equal(await client.set("{io}a", "2", "NX"), null);
  assert.deepEqual(await client.mget("{io}a", "absent"), ["é", null]);
  assert.deepEqual(await client.pipeline().incr("{io}n").incrby("{io}n", 5).exec(), [[null, 1], [null, 6]]);
  assert.deepEqual(await client.multi().incr("{io}n").get("{io}a").exec(), [[null, 7], [null, "é"]]);

  await client.watch("{io}n");
  await rival.incr("{io}n");
  assert.equal(await client.multi().del("{io}n").exec(), null);

  const pages = await client.scanStream({ match: "{io}*", count: 1 }).toArray();
  assert.deepEqual(pages.flat(), ["{io}a", "{io}n"]);

  const timestamp = await client.call("SF.PUT", "{io}a", "new");
  assert.deepEqual(await client.call("SF.GET", "{io}a"), ["new", timestamp]);
  assert.equal(await client.mset({ a: "1", b: "2" }), "OK");
  await assert.rejects(client.mset({ a: "1", ["b".repeat(9000)]: "2" }), /TOOLARGE/);

  await Promise.all([client.quit(), rival.quit()]);
  console.log("done");
}

main();
