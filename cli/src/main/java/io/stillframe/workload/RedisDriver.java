package io.stillframe.workload;

import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Stillframe through the Redis protocol. Each driver is one pipelined socket. */
public final class RedisDriver implements Driver {
    private final RedisLink link;

    private RedisDriver(RedisLink link) {
        this.link = link;
    }

    /** Spreads the connections over the addresses. */
    public static Factory factory(List<String> addresses) {
        return (environment, loop, index) -> new RedisDriver(new RedisLink(environment, loop, addresses, index));
    }

    @Override
    public CompletableFuture<Version> get(Key key) {
        return link.call(reply -> version(key, reply), "SF.GET", key);
    }

    @Override
    public CompletableFuture<Long> put(Key key, byte[] value) {
        return link.call(RedisReply::number, "SF.PUT", key, value);
    }

    @Override
    public CompletableFuture<List<Version>> multiGet(List<Key> keys) {
        List<Object> command = new ArrayList<>(List.of("MGET"));
        command.addAll(keys);
        return link.call(reply -> withoutTimestamps(keys, reply.items()), command.toArray());
    }

    @Override
    public CompletableFuture<List<Version>> scan(Span span, Direction direction) {
        return Paging.readAll(span, Request.LATEST, direction, (rest, asOf) -> scanPage(rest, asOf, direction));
    }

    @Override
    public CompletableFuture<Long> now() {
        return link.call(RedisReply::number, "SF.NOW");
    }

    @Override
    public CompletableFuture<Version> getAsOf(Key key, long timestamp) {
        return link.call(reply -> version(key, reply), "SF.GET", key, "ASOF", timestamp);
    }

    @Override
    public CompletableFuture<OptionalLong> putIfVersion(Key key, byte[] value, long timestamp) {
        return link.call(RedisDriver::timestampIfAny, "SF.PUT", key, value, "IFVERSION", timestamp);
    }

    @Override
    public CompletableFuture<OptionalLong> deleteIfVersion(Key key, long timestamp) {
        return link.call(RedisDriver::timestampIfAny, "SF.DEL", key, "IFVERSION", timestamp);
    }

    @Override
    public CompletableFuture<Long> increment(Key key) {
        return link.call(RedisReply::number, "INCR", key);
    }

    @Override
    public CompletableFuture<List<Long>> transfer(Key from, Key to, long amount) {
        Object[] command = {"SF.TXN", "INCRBY", from, -amount, "INCRBY", to, amount};
        return link.call(reply -> List.of(reply.item(1).number(), reply.item(2).number()), command);
    }

    @Override
    public CompletableFuture<OptionalLong> pay(Transfer transfer) {
        List<Object> command =
                new ArrayList<>(List.of("SF.TXN", "IFATLEAST", transfer.payer(), transfer.balanceNeeded()));
        transfer.postings().forEach(posting -> command.addAll(List.of("INCRBY", posting.key(), posting.amount())));
        return link.call(
                reply -> reply.isNil()
                        ? OptionalLong.empty()
                        : OptionalLong.of(reply.item(1).number()),
                command.toArray());
    }

    @Override
    public void close() {
        link.close();
    }

    private CompletableFuture<ScanPage> scanPage(Span span, long asOf, Direction direction) {
        List<Object> command = new ArrayList<>(List.of("SF.SCAN", span.start(), span.end(), "LIMIT", Paging.PAGE_ROWS));
        if (asOf != Request.LATEST) {
            command.addAll(List.of("ASOF", asOf));
        }
        if (direction == Direction.REVERSE) {
            command.add("REVERSE");
        }
        return link.call(RedisDriver::page, command.toArray());
    }

    private static OptionalLong timestampIfAny(RedisReply reply) {
        return reply.isNil() ? OptionalLong.empty() : OptionalLong.of(reply.number());
    }

    private static ScanPage page(RedisReply reply) {
        List<Version> rows = reply.item(2).items().stream()
                .map(row -> new Version(
                        Key.of(row.item(0).bytes()),
                        row.item(2).number(),
                        row.item(1).bytes()))
                .toList();
        RedisReply resume = reply.item(1);
        return new ScanPage(reply.item(0).number(), rows, resume.isNil() ? null : Key.of(resume.bytes()));
    }

    private static Version version(Key key, RedisReply reply) {
        return reply.isNil()
                ? Version.absent(key)
                : new Version(key, reply.item(1).number(), reply.item(0).bytes());
    }

    private static List<Version> withoutTimestamps(List<Key> keys, List<RedisReply> values) {
        List<Version> versions = new ArrayList<>();
        for (int i = 0; i < values.size(); i++) {
            RedisReply value = values.get(i);
            versions.add(new Version(keys.get(i), NO_TIMESTAMP, value.isNil() ? null : value.bytes()));
        }
        return versions;
    }
}
