// Usage: node node-redis-cut.cjs HOST:PORT OPTIONS
// Breaks a connection just as EXEC is called, after its watched key has changed. Says what became of the change.
const net = require("node:net");
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { createClient } = require("redis");

async function main() {
  const [host, port] = process.argv[2].split(":");
  let latest;
  const relay = net.createServer((near) => {
    latest = near.on("error", () => {});
    near.pipe(net.connect(port, host).on("error", () => {})).pipe(near);
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  const rival = await createClient({ url: `redis://${process.argv[2]}` }).connect();
  const options = { url: `redis://127.0.0.1:${relay.address().port}`, ...JSON.parse(process.argv[3]) };

  let kept = true;
  for (let round = 0; round < 20 && kept; round++) {
    const client = await createClient(options).on("error", () => {}).connect();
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
