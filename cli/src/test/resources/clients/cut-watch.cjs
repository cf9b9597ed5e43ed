// Usage: node cut-watch.cjs node-redis|ioredis HOST:PORT HOST:PORT
// Breaks a connection just as EXEC is called, after its watched key has changed. The library's next connection goes to the
// other node. Says what became of the change.
const net = require("node:net");
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { createClient } = require("redis");
const Redis = require("ioredis");

async function main() {
  const [library, ...nodes] = process.argv.slice(2);
  let latest;
  const relay = net.createServer((near) => {
    const [host, port] = nodes.reverse()[0].split(":");
    const far = net.connect(port, host).on("error", () => {});
    latest = near.on("error", () => {}).on("close", () => far.destroy());
    near.pipe(far).pipe(near);
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  const rival = await createClient({ url: `redis://${nodes[0]}` }).connect();
  const url = `redis://127.0.0.1:${relay.address().port}`;

  let kept = true;
  for (let round = 0; round < 20 && kept; round++) {
    const client = (library === "ioredis" ? new Redis(url) : await createClient({ url }).connect()).on("error", () => {});
    await client.watch("cut/balance");
    await rival.set("cut/balance", "150");
    await sleep(1); // After a timer, Node reads its sockets before the library writes.
    latest.destroy();
    await client.multi().set("cut/balance", "90").exec().catch(() => {});
    kept = (await rival.get("cut/balance")) === "150";
  }
  process.stdout.write(kept ? "kept\n" : "overwritten\n", () => process.exit(0));
}

main();
