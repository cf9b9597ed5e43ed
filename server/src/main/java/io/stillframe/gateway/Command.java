package io.stillframe.gateway;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Every command that the gateway knows, with what {@code COMMAND} says of it. */
enum Command {
    GET(2, Access.READ, KeyPlaces.FIRST, InMulti.QUEUED),
    MGET(-2, Access.READ, KeyPlaces.ALL, InMulti.QUEUED),
    EXISTS(-2, Access.READ, KeyPlaces.ALL, InMulti.QUEUED),
    SCAN(-2, Access.READ, KeyPlaces.NONE, InMulti.REFUSED),
    SET(-3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    SETNX(3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    MSET(-3, Access.WRITE, KeyPlaces.ALTERNATE, InMulti.QUEUED),
    DEL(-2, Access.WRITE, KeyPlaces.ALL, InMulti.QUEUED),
    INCR(2, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    DECR(2, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    INCRBY(3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    DECRBY(3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),

    STRLEN(2, Access.READ, KeyPlaces.FIRST, InMulti.QUEUED),
    TYPE(2, Access.READ, KeyPlaces.FIRST, InMulti.QUEUED),
    GETSET(3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    GETDEL(2, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    APPEND(3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    MSETNX(-3, Access.WRITE, KeyPlaces.ALTERNATE, InMulti.QUEUED),
    UNLINK(-2, Access.WRITE, KeyPlaces.ALL, InMulti.QUEUED),
    DELIFEQ(3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),

    TTL(2, Access.READ, KeyPlaces.FIRST, InMulti.QUEUED),
    PTTL(2, Access.READ, KeyPlaces.FIRST, InMulti.QUEUED),
    EXPIRETIME(2, Access.READ, KeyPlaces.FIRST, InMulti.QUEUED),
    PEXPIRETIME(2, Access.READ, KeyPlaces.FIRST, InMulti.QUEUED),
    SETEX(4, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    PSETEX(4, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    GETEX(-2, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    EXPIRE(-3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    PEXPIRE(-3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    EXPIREAT(-3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    PEXPIREAT(-3, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),
    PERSIST(2, Access.WRITE, KeyPlaces.FIRST, InMulti.QUEUED),

    SF_GET(-2, Access.READ, KeyPlaces.FIRST, InMulti.REFUSED),
    SF_SCAN(-3, Access.READ, KeyPlaces.NONE, InMulti.REFUSED),
    SF_CHANGES(-5, Access.READ, KeyPlaces.NONE, InMulti.REFUSED),
    SF_NOW(1, Access.READ, KeyPlaces.NONE, InMulti.REFUSED),
    SF_PUT(-3, Access.WRITE, KeyPlaces.FIRST, InMulti.REFUSED),
    SF_DEL(-2, Access.WRITE, KeyPlaces.FIRST, InMulti.REFUSED),
    SF_TXN(-3, Access.WRITE, KeyPlaces.NONE, InMulti.REFUSED),

    MULTI(1, Access.NONE, KeyPlaces.NONE, InMulti.REFUSED),
    EXEC(1, Access.NONE, KeyPlaces.NONE, InMulti.RUNS),
    DISCARD(1, Access.NONE, KeyPlaces.NONE, InMulti.RUNS),
    WATCH(-2, Access.READ, KeyPlaces.ALL, InMulti.REFUSED),
    UNWATCH(1, Access.NONE, KeyPlaces.NONE, InMulti.QUEUED),

    PING(-1, Access.NONE, KeyPlaces.NONE, InMulti.QUEUED),
    ECHO(2, Access.NONE, KeyPlaces.NONE, InMulti.QUEUED),
    SELECT(2, Access.NONE, KeyPlaces.NONE, InMulti.QUEUED),
    INFO(-1, Access.NONE, KeyPlaces.NONE, InMulti.QUEUED),
    COMMAND(-1, Access.NONE, KeyPlaces.NONE, InMulti.QUEUED),
    CONFIG(-2, Access.NONE, KeyPlaces.NONE, InMulti.QUEUED),
    AUTH(-2, Access.NONE, KeyPlaces.NONE, InMulti.QUEUED),
    HELLO(-1, Access.NONE, KeyPlaces.NONE, InMulti.REFUSED),
    CLIENT(-2, Access.NONE, KeyPlaces.NONE, InMulti.REFUSED),
    QUIT(-1, Access.NONE, KeyPlaces.NONE, InMulti.RUNS);

    private static final Map<String, Command> BY_KEYWORD = Arrays.stream(values())
            .collect(Collectors.toMap(command -> command.name().replace('_', '.'), command -> command));

    /** The number of words, the name included; if negative, the least number. */
    final int arity;

    final Access access;
    final KeyPlaces keyPlaces;
    final InMulti inMulti;

    enum Access {
        NONE,
        READ,
        WRITE
    }

    /** What happens to a command between MULTI and EXEC. */
    enum InMulti {
        QUEUED,
        RUNS,
        REFUSED
    }

    /** Which words are keys. A last of -1 is the last word. */
    enum KeyPlaces {
        NONE(0, 0, 0),
        FIRST(1, 1, 1),
        ALL(1, -1, 1),
        ALTERNATE(1, -1, 2);

        final int first;
        final int last;
        final int step;

        KeyPlaces(int first, int last, int step) {
            this.first = first;
            this.last = last;
            this.step = step;
        }
    }

    Command(int arity, Access access, KeyPlaces keyPlaces, InMulti inMulti) {
        this.arity = arity;
        this.access = access;
        this.keyPlaces = keyPlaces;
        this.inMulti = inMulti;
    }

    static @Nullable Command find(String keyword) {
        return BY_KEYWORD.get(keyword);
    }

    /** The name as Redis prints it. */
    String label() {
        return name().replace('_', '.').toLowerCase(Locale.ROOT);
    }

    boolean accepts(int wordCount) {
        return arity < 0 ? wordCount >= -arity : wordCount == arity;
    }
}
