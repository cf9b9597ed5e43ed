package io.stillframe.peers;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.workload.Driver;
import io.stillframe.workload.Transfer;
import io.stillframe.workload.Transfer.Posting;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;

/** PostgreSQL, for transfers only. Each is one call of the function in bank.sql, so no lock waits for the client. */
final class PostgresDriver implements Driver {
    private static final String CHECK_VIOLATION = "23514";

    /** All drivers of a process share them, and they stay for the next run. */
    private static final Deque<Connection> IDLE = new ConcurrentLinkedDeque<>();

    private final Loop loop;
    private final String url;

    PostgresDriver(Loop loop, String address) {
        this.loop = loop;
        url = "jdbc:postgresql://" + address + "/postgres?user=bench&sslmode=disable";
    }

    @Override
    public CompletableFuture<OptionalLong> pay(Transfer transfer) {
        List<Posting> postings = transfer.postings().stream()
                .sorted(Comparator.comparing(Posting::key))
                .toList();
        return query(
                "SELECT pay(?, ?)",
                postings.stream().map(posting -> posting.key().bytes()).toArray(byte[][]::new),
                postings.stream().mapToLong(Posting::amount).toArray());
    }

    @Override
    public CompletableFuture<Long> balance(Key key, long asOf) {
        return query("SELECT balance FROM accounts WHERE key = ?", (Object) key.bytes())
                .thenApply(found -> found.orElse(0));
    }

    @Override
    public CompletableFuture<?> ping(Key key) {
        return query("SELECT 1");
    }

    @Override
    public CompletableFuture<Version> get(Key key) {
        return Futures.failed(ErrorCode.ERR, "this driver has no gets");
    }

    @Override
    public CompletableFuture<Long> put(Key key, byte[] value) {
        return Futures.failed(ErrorCode.ERR, "this driver has no puts");
    }

    @Override
    public void close() {}

    /** Gives nothing if there is no row, or if an account would be overdrawn. */
    private CompletableFuture<OptionalLong> query(String sql, Object... arguments) {
        return BlockingCalls.call(loop, () -> {
            Connection idle = IDLE.poll();
            Connection connection = idle == null ? DriverManager.getConnection(url) : idle;
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                for (int i = 0; i < arguments.length; i++) {
                    statement.setObject(i + 1, arguments[i]);
                }
                try (ResultSet rows = statement.executeQuery()) {
                    return rows.next() ? OptionalLong.of(rows.getLong(1)) : OptionalLong.empty();
                }
            } catch (SQLException e) {
                if (CHECK_VIOLATION.equals(e.getSQLState())) {
                    return OptionalLong.empty();
                }
                throw e;
            } finally {
                IDLE.push(connection);
            }
        });
    }
}
