#!/usr/bin/env node
// Prints one backup as `stillframe backup dump` does. It follows docs/backup-format.md and shares no code with
// Stillframe. Needs Node 18 or later and the zstd program.
import { execFileSync } from "node:child_process";
import { createDecipheriv, createHash, createHmac } from "node:crypto";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";

const FOOTER_BYTES = 26;
const TAG_BYTES = 16;
const SEALED_CHUNK_BYTES = 16384 + TAG_BYTES;

const [collection, id, keyFile] = process.argv.slice(2);
if (!id) {
  console.error("usage: read-backup.mjs DIRECTORY BACKUP_ID [KEY_FILE]");
  process.exit(2);
}
let secret = keyFile && Buffer.from(readFileSync(keyFile, "ascii").trim(), "hex");

const sha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");
const derive = (purpose, subject) => createHmac("sha256", secret).update(`${purpose}\0`).update(subject).digest();

function check(holds, problem) {
  if (!holds) throw new Error(problem);
}

function crc32c(bytes) {
  let crc = ~0;
  for (const byte of bytes) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  }
  return ~crc >>> 0;
}

class Input {
  constructor(buffer) {
    this.rest = buffer;
  }

  hasMore() {
    return this.rest.length > 0;
  }

  take(count) {
    check(count <= this.rest.length, "a record ends early");
    const taken = this.rest.subarray(0, count);
    this.rest = this.rest.subarray(count);
    return taken;
  }

  varint() {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const [byte] = this.take(1);
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value;
    }
  }

  flag() {
    return this.take(1)[0] !== 0;
  }

  int64() {
    return this.take(8).readBigInt64BE();
  }

  bytes() {
    return this.take(this.varint());
  }
}

function decrypt(sealed, offset, key) {
  const chunks = [];
  for (let at = 0; at < sealed.length; at += SEALED_CHUNK_BYTES) {
    const chunk = sealed.subarray(at, at + SEALED_CHUNK_BYTES);
    const nonce = Buffer.alloc(12);
    nonce.writeBigInt64BE(BigInt(offset + at), 4);
    const cipher = createDecipheriv("aes-256-gcm", key, nonce).setAuthTag(chunk.subarray(-TAG_BYTES));
    chunks.push(cipher.update(chunk.subarray(0, -TAG_BYTES)), cipher.final());
  }
  return Buffer.concat(chunks);
}

function unpack(packed, offset, key, rawBytes) {
  const input = key ? decrypt(packed, offset, key) : packed;
  return new Input(execFileSync("zstd", ["-dcq"], { input, maxBuffer: rawBytes + 1 }));
}

function* versionsIn(section) {
  const file = readFileSync(join(collection, section.file));
  const end = section.offset + section.stored_bytes;
  const tailOffset = end - section.tail_bytes;
  const tail = file.subarray(tailOffset, end);
  check(file.length === section.file_bytes && sha256(tail) === section.tail_sha256, `${section.file} is damaged`);

  const footer = tail.subarray(-FOOTER_BYTES);
  check([1, 2].includes(footer[21]) && footer.toString("ascii", 22) === "SFBK", `${section.file} has an unknown format`);
  const key = footer[20] ? derive(`file ${section.file}`, footer.subarray(0, 16)) : null;
  const index = unpack(tail.subarray(0, -FOOTER_BYTES), tailOffset, key, footer.readUInt32BE(16));

  for (let offset = section.offset; index.hasMore(); ) {
    const [storedBytes, rawBytes, crc] = [index.varint(), index.varint(), index.varint()];
    index.bytes(); // The block's first key, which only a reader that seeks needs.
    const packed = file.subarray(offset, offset + storedBytes);
    check(crc32c(packed) === crc, `${section.file} is damaged`);
    for (const block = unpack(packed, offset, key, rawBytes); block.hasMore(); ) {
      const [key, ts, kind] = [block.bytes(), block.int64(), block.take(1)[0]];
      yield { key, ts, value: kind > 0 ? block.bytes() : null, expires: kind === 2 ? block.int64() : undefined };
    }
    offset += storedBytes;
  }
}

function* sectionsOf(manifest) {
  let reached = { key: Buffer.alloc(0), ts: 0n };
  for (const entry of versionsIn(manifest.catalog)) {
    const piece = new Input(entry.value);
    check(piece.bytes().equals(reached.key) && piece.int64() === reached.ts, "the pieces do not tile the keyspace");
    reached = entry;
    if (piece.flag()) {
      yield {
        file: piece.bytes().toString(),
        file_bytes: piece.varint(),
        offset: piece.varint(),
        stored_bytes: piece.varint(),
        tail_bytes: piece.varint(),
        tail_sha256: piece.bytes().toString(),
      };
    }
  }
  check(reached.key.equals(Buffer.alloc(8194, 0xff)), "the pieces end before the keyspace does");
}

const keyId = () => (secret ? derive("id", "").toString("hex", 0, 8) : null);

function readChecked(...name) {
  const [json, checksum, signature] = readFileSync(join(collection, ...name), "utf8").split("\n");
  check(sha256(json) === checksum, `${name.join("/")} is damaged`);
  return { fields: JSON.parse(json), json, signature };
}

// One of the keys that the collection had before the given one.
function earlierKey(wanted) {
  const folder = join(collection, "identity");
  const generations = existsSync(folder) ? readdirSync(folder).filter((name) => /^\d{10}$/.test(name)) : [];
  const identities = generations.sort().map((name) => readChecked("identity", name).fields);
  const keys = identities.findLast((identity) => identity.key_id === keyId())?.earlier_keys;
  const found = keys?.find((key) => key.key_id === wanted);
  check(found, "the key is wrong");
  const sealed = Buffer.from(found.sealed, "base64");
  return decrypt(sealed.subarray(16), 0, derive("file identity", sealed.subarray(0, 16)));
}

function readManifest() {
  const { fields: manifest, json, signature } = readChecked("manifests", `${id}.manifest`);
  check([1, 2, 3].includes(manifest.format) && manifest.id === id, "the manifest has an unknown format or another id");
  if (secret && manifest.key_id !== keyId()) secret = earlierKey(manifest.key_id);
  check(manifest.key_id === keyId(), "the key is wrong or missing");
  check(!secret || derive("manifest", json).toString("hex") === signature, "the manifest was changed");
  return manifest;
}

for (const section of sectionsOf(readManifest())) {
  for (const { key, ts, value, expires } of versionsIn(section)) {
    const line = { key: key.toString("base64"), ts: `${ts}`, value: value && value.toString("base64") };
    console.log(JSON.stringify({ ...line, expires: expires?.toString() }));
  }
}
