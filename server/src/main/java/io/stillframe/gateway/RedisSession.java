package io.stillframe.gateway;

import io.stillframe.access.Pass;
import io.stillframe.gateway.cuts.Cuts;
import io.stillframe.net.Bearer;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.StillframeException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Turns one connection's requests into operations, in the order in which they arrived. */
final class RedisSession {
    private static final RedisOperation QUEUED = new RedisOperation.Answer(new Reply.Status("QUEUED"));

    /** About what a queued command's objects take, beyond its words. */
    private static final int QUEUED_OVERHEAD_BYTES = 64;

    /** Held memory counts overheads too. The store applies the exact limit on a request when EXEC sends it. */
    private static final long TRANSACTION_BYTES_MAX = 2L * Limits.REQUEST_BYTES_MAX;

    /**
     * Clients go on as if these had run. So they pass also while the node cannot vouch for a user's rights, which are
     * checked for each queued command, and again beneath EXEC. CLIENT names the library, and so brings its {@link CutGuard}.
     */
    private static final Set<Command> DELIMITERS =
            EnumSet.of(Command.MULTI, Command.EXEC, Command.DISCARD, Command.UNWATCH, Command.SELECT, Command.CLIENT);

    private final GatewayState gateway;
    private final ConnectionCommands connection;
    private final Bearer bearer;
    private final Executor loop;
    private final Pass pass;
    private final ConnectionMemory memory;
    private final FeedPolls feeds;
    private Transaction transaction = new Transaction();
    private boolean ended;

    /** Some libraries only log a refused SELECT, and go on with keys that are meant for another database. */
    private boolean wantsOtherDatabase;

    /** Set once the connection has named a library that needs one. */
    private @Nullable CutGuard guard;

    RedisSession(GatewayState gateway, Bearer bearer, String peerAddress) {
        this(gateway, bearer, peerAddress, Runnable::run);
    }

    RedisSession(GatewayState gateway, Bearer bearer, String peerAddress, Executor loop) {
        this.gateway = gateway;
        this.bearer = bearer;
        this.loop = loop;
        pass = gateway.guard().passFor(bearer, peerAddress);
        memory = new ConnectionMemory(gateway, pass.role());
        feeds = new FeedPolls(memory);
        connection = new ConnectionCommands(gateway.nextConnectionId(), peerAddress);
    }

    /** The form of the reply to the request last interpreted. */
    ReplyEncoder encoder() {
        return connection.encoder();
    }

    /** Whether the connection must close after the reply to the request last interpreted. */
    boolean hasEnded() {
        return ended;
    }

    /** Whether the next commands would mean something else on a new connection. */
    boolean isInTransaction() {
        return transaction.isUnderWay();
    }

    Pass pass() {
        return pass;
    }

    ConnectionMemory memory() {
        return memory;
    }

    FeedPolls feeds() {
        return feeds;
    }

    long heldBytes() {
        return transaction.heldBytes();
    }

    /** Frees what WATCH and MULTI have gathered. The next EXEC then runs nothing. */
    void giveUpTransaction() {
        transaction.giveUp();
    }

    /** What must complete before the request can be interpreted, if anything. */
    @Nullable
    CompletableFuture<?> awaitedBy(Frame frame) {
        // Once it has no doubts, only MULTI can wait.
        if (guard == null
                || !(frame instanceof Frame.Words request)
                || (request.words().size() > 1 && !guard.hasDoubts())) {
            return null;
        }
        Command command = Command.find(new Arguments(request.words()).keyword());
        return command == null ? null : guard.awaitedBy(command, request.words(), transaction.isOpen());
    }

    /** Not null while a request that is held back depends on those behind it. */
    @Nullable
    Lookahead lookahead() {
        return guard == null ? null : guard.lookahead();
    }

    /** Frees what an idle connection no longer needs. */
    void tidy() {
        if (guard != null) {
            guard.expireDoubts();
        }
    }

    void onClosed() {
        onEnd(false);
        giveUpTransaction();
        if (guard != null) {
            guard.endDoubts();
        }
    }

    /** No request is held back, and all that can be interpreted for now has been. */
    void onPause(boolean allAnswered) {
        if (guard != null) {
            guard.noteMulti(transaction);
            if (allAnswered) {
                guard.trail().onAnswered();
            }
        }
    }

    void onInput() {
        if (guard != null) {
            guard.trail().onInput();
        }
    }

    /** No more commands will come. With {@code agreed}, every reply has been sent, or will be. */
    void onEnd(boolean agreed) {
        if (guard != null) {
            guard.trail().close(agreed);
        }
    }

    RedisOperation interpret(Frame frame) {
        return switch (frame) {
            case Frame.Words request -> interpret(request);
            case Frame.Skipped(var command, Refusal refusal) -> {
                feeds.interrupt();
                yield refuse(command, refusal);
            }
            case Frame.Malformed(String problem) -> end(new Reply.Failure(ErrorCode.ERR, "Protocol error: " + problem));
        };
    }

    private RedisOperation interpret(Frame.Words request) {
        Arguments arguments = new Arguments(request.words());
        String keyword = arguments.keyword();
        Command command = Command.find(keyword);
        if (command != Command.SF_CHANGES && command != Command.QUIT) {
            feeds.interrupt();
        }
        if (command == null) {
            // A web page can make a browser post to this port, and the body's lines would run as inline commands.
            ended = keyword.equals("POST") || keyword.equals("HOST:");
            return refuse(
                    null,
                    new Refusal(
                            ErrorCode.ERR,
                            "unknown command '" + arguments.previous() + "', with args beginning with: "
                                    + arguments.quoteRest()));
        }
        try {
            if (guard != null && command.access == Command.Access.WRITE) {
                guard.onWrite(request.words(), transaction.isOpen());
            }
            return interpret(command, arguments, request.heldBytes());
        } catch (Refusal refusal) {
            return refuse(command, refusal);
        }
    }

    /** A pipelining client has sent its EXEC before it sees the refusal, so that must not run without its guard. */
    private RedisOperation refuse(@Nullable Command command, Refusal refusal) {
        if (transaction.isOpen() || command == Command.WATCH) {
            transaction.giveUp();
        }
        wantsOtherDatabase |= command == Command.SELECT;
        return new RedisOperation.Answer(refusal.reply());
    }

    private RedisOperation interpret(Command command, Arguments arguments, long heldBytes) {
        if (!command.accepts(1 + arguments.remaining())) {
            throw Refusal.arity(command.label());
        }
        requireRole(command);
        if (wantsOtherDatabase && command.access != Command.Access.NONE) {
            throw new Refusal(
                    ErrorCode.ERR,
                    "this connection's SELECT was refused, since there is only database 0. Take the"
                            + " database out of the client's settings and use a key prefix, or send SELECT 0");
        }
        if (command == Command.WATCH) {
            hold(heldBytes);
        }
        if (!transaction.isOpen()) {
            return parse(command, arguments);
        }
        return switch (command.inMulti) {
            case RUNS -> parse(command, arguments);
            case REFUSED ->
                throw new Refusal(ErrorCode.ERR, "Command '" + command.label() + "' not allowed inside a transaction");
            case QUEUED -> {
                queue(parse(command, arguments), heldBytes);
                yield QUEUED;
            }
        };
    }

    private void requireRole(Command command) {
        boolean delimits = DELIMITERS.contains(command);
        if (delimits && !pass.isVoid()) {
            return;
        }
        try {
            pass.requireRole(command.access == Command.Access.WRITE ? Role.WRITE : Role.READ, command.name());
        } catch (StillframeException refusal) {
            // Nobody without rights keeps one of the node's connections.
            ended = delimits || pass.isVoid();
            throw Refusal.of(refusal);
        }
    }

    /** A command that needs nothing from the store is kept as its finished reply, which may be far the larger. */
    private void queue(RedisOperation operation, long wordBytes) {
        if (!transaction.isAborted()) {
            long replyBytes = operation instanceof RedisOperation.Answer(Reply reply) ? Reply.heldBytes(reply) : 0;
            hold(Math.max(wordBytes, replyBytes) + QUEUED_OVERHEAD_BYTES);
            transaction.add(operation);
        }
    }

    private void hold(long bytes) {
        long total = transaction.heldBytes() + bytes;
        if (total > TRANSACTION_BYTES_MAX) {
            throw new Refusal(ErrorCode.TOOLARGE, "the transaction is over the limit of 16 MiB");
        }
        Refusal objection = memory.gather(total);
        if (objection != null) {
            throw objection;
        }
        transaction.hold(bytes);
    }

    private RedisOperation parse(Command command, Arguments arguments) {
        return switch (command) {
            case GET -> StringCommands.get(arguments);
            case MGET -> StringCommands.mget(arguments);
            case EXISTS -> StringCommands.exists(arguments, transaction.isOpen());
            case SCAN -> gateway.scanCommand().parse(arguments, pass);
            case SET -> StringCommands.set(arguments);
            case SETNX -> StringCommands.setnx(arguments);
            case MSET -> StringCommands.mset(arguments);
            case DEL, UNLINK -> StringCommands.del(arguments);
            case INCR -> StringCommands.incr(arguments);
            case DECR -> StringCommands.decr(arguments);
            case INCRBY -> StringCommands.incrby(arguments);
            case DECRBY -> StringCommands.decrby(arguments);
            case STRLEN -> StringCommands.strlen(arguments);
            case TYPE -> StringCommands.type(arguments);
            case GETSET -> StringCommands.getset(arguments);
            case GETDEL -> StringCommands.getdel(arguments);
            case APPEND -> StringCommands.append(arguments);
            case MSETNX -> StringCommands.msetnx(arguments);
            case DELIFEQ -> StringCommands.delifeq(arguments);
            case TTL -> ExpiryCommands.deadline(ExpiryOption.EX, arguments);
            case PTTL -> ExpiryCommands.deadline(ExpiryOption.PX, arguments);
            case EXPIRETIME -> ExpiryCommands.deadline(ExpiryOption.EXAT, arguments);
            case PEXPIRETIME -> ExpiryCommands.deadline(ExpiryOption.PXAT, arguments);
            case SETEX -> ExpiryCommands.setex(command, ExpiryOption.EX, arguments);
            case PSETEX -> ExpiryCommands.setex(command, ExpiryOption.PX, arguments);
            case EXPIRE -> ExpiryCommands.expire(command, ExpiryOption.EX, arguments);
            case PEXPIRE -> ExpiryCommands.expire(command, ExpiryOption.PX, arguments);
            case EXPIREAT -> ExpiryCommands.expire(command, ExpiryOption.EXAT, arguments);
            case PEXPIREAT -> ExpiryCommands.expire(command, ExpiryOption.PXAT, arguments);
            case GETEX -> ExpiryCommands.getex(arguments);
            case PERSIST -> ExpiryCommands.persist(arguments);
            case SF_GET -> VersionCommands.get(arguments);
            case SF_SCAN -> VersionCommands.scan(arguments);
            case SF_CHANGES -> ChangesCommand.parse(arguments, feeds);
            case SF_NOW -> VersionCommands.now();
            case SF_PUT -> VersionCommands.put(arguments);
            case SF_DEL -> VersionCommands.del(arguments);
            case SF_TXN -> VersionCommands.txn(arguments);
            case MULTI -> multi();
            case EXEC -> exec();
            case DISCARD -> discard();
            case WATCH -> watch(arguments.remainingKeys());
            case UNWATCH -> unwatch();
            case PING -> new RedisOperation.Answer(ConnectionCommands.ping(arguments));
            case ECHO -> new RedisOperation.Answer(Reply.bulk(arguments.bytes()));
            case SELECT -> select(arguments);
            case AUTH -> new RedisOperation.Answer(ConnectionCommands.auth(arguments));
            case HELLO -> new RedisOperation.Answer(connection.hello(arguments));
            case CLIENT -> client(arguments);
            case INFO -> new RedisOperation.Answer(ServerCommands.info(arguments, gateway));
            case COMMAND -> new RedisOperation.Answer(ServerCommands.command(arguments));
            case CONFIG -> new RedisOperation.Answer(ServerCommands.config(arguments));
            case QUIT -> quit();
        };
    }

    /** After MULTI it lifts no refusal, since it may yet be discarded. */
    private RedisOperation select(Arguments arguments) {
        if (arguments.integer() != 0) {
            throw new Refusal(ErrorCode.ERR, "DB index is out of range");
        }
        wantsOtherDatabase &= transaction.isOpen();
        return RedisOperation.Answer.OK;
    }

    private RedisOperation client(Arguments arguments) {
        Reply reply = connection.client(arguments);
        Cuts cuts = gateway.cuts();
        if (guard == null && cuts != null) {
            guard = CutGuard.of(cuts, loop, connection.libraryName(), bearer);
        }
        return new RedisOperation.Answer(reply);
    }

    private RedisOperation watch(List<Key> keys) {
        return guard == null
                ? transaction.watch(keys, CompletableFuture.allOf(), (_, _) -> {})
                : guard.watch(transaction, keys);
    }

    private RedisOperation multi() {
        transaction.open();
        return guard == null ? RedisOperation.Answer.OK : guard.multi(transaction);
    }

    private RedisOperation exec() {
        if (guard != null && guard.endsRefusedMulti()) {
            forgetTransaction();
            return new RedisOperation.Answer(Transaction.ABORTED);
        }
        if (guard != null && !transaction.isOpen() && guard.onStrayEnd()) {
            return new RedisOperation.Answer(CutGuard.CUT_EXEC);
        }
        Transaction closed = closeTransaction(Command.EXEC);
        return guard == null ? closed.exec() : guard.exec(closed);
    }

    private RedisOperation discard() {
        if (guard == null || !guard.endsRefusedMulti()) {
            if (guard != null && !transaction.isOpen()) {
                guard.onStrayEnd();
            }
            closeTransaction(Command.DISCARD);
        }
        forgetTransaction();
        return RedisOperation.Answer.OK;
    }

    /** After MULTI it changes nothing: it would run only once the watches have been checked. */
    private RedisOperation unwatch() {
        if (!transaction.isOpen()) {
            forgetTransaction();
        }
        return RedisOperation.Answer.OK;
    }

    private RedisOperation quit() {
        if (guard != null) {
            guard.trail().onQuit();
        }
        forgetTransaction();
        onEnd(true);
        return end(Reply.OK);
    }

    private void forgetTransaction() {
        transaction = new Transaction();
        if (guard != null) {
            guard.discard();
        }
    }

    private Transaction closeTransaction(Command command) {
        if (!transaction.isOpen()) {
            throw new Refusal(ErrorCode.ERR, command + " without MULTI");
        }
        Transaction closed = transaction;
        transaction = new Transaction();
        return closed;
    }

    private RedisOperation end(Reply lastReply) {
        ended = true;
        return new RedisOperation.Answer(lastReply);
    }
}
