package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;

/** The commands with which clients set up a connection, and what they set. */
final class ConnectionCommands {
    private static final int LABEL_BYTES_MAX = 1024;

    private final long id;
    private final String peerAddress;
    private ReplyEncoder encoder = ReplyEncoder.RESP2;
    private String name = "";
    private String libraryName = "";
    private String libraryVersion = "";

    ConnectionCommands(long id, String peerAddress) {
        this.id = id;
        this.peerAddress = peerAddress;
    }

    ReplyEncoder encoder() {
        return encoder;
    }

    String libraryName() {
        return libraryName;
    }

    static Reply ping(Arguments arguments) {
        if (arguments.remaining() > 1) {
            throw Refusal.arity("ping");
        }
        return arguments.hasMore() ? Reply.bulk(arguments.bytes()) : new Reply.Status("PONG");
    }

    /** There are no passwords: a role comes from the client's certificate. So this answers as Redis does without one. */
    static Reply auth(Arguments arguments) {
        if (arguments.remaining() == 1) {
            throw new Refusal(
                    ErrorCode.ERR,
                    "AUTH <password> called without any password configured for the default user. "
                            + "Are you sure your configuration is correct?");
        }
        if (arguments.remaining() > 2) {
            throw Refusal.syntax();
        }
        checkUser(arguments);
        return Reply.OK;
    }

    Reply hello(Arguments arguments) {
        ReplyEncoder wanted = arguments.hasMore() ? protocol(arguments) : encoder;
        String wantedName = name;
        while (arguments.hasMore()) {
            String option = arguments.keyword();
            if (option.equals("AUTH") && arguments.remaining() >= 2) {
                checkUser(arguments);
            } else if (option.equals("SETNAME") && arguments.hasMore()) {
                wantedName = label(arguments, "Client names");
            } else {
                throw new Refusal(ErrorCode.ERR, "Syntax error in HELLO option '" + arguments.previous() + "'");
            }
        }
        encoder = wanted;
        name = wantedName;
        return new Reply.Pairs(List.of(
                Reply.text("server"), Reply.text("stillframe"),
                Reply.text("version"), Reply.text(ServerCommands.REDIS_VERSION),
                Reply.text("proto"), new Reply.Int(encoder.version()),
                Reply.text("id"), new Reply.Int(id),
                Reply.text("mode"), Reply.text("standalone"),
                Reply.text("role"), Reply.text("master"),
                Reply.text("modules"), Reply.array()));
    }

    Reply client(Arguments arguments) {
        String subcommand = arguments.keyword();
        int argumentCount = switch (subcommand) {
            case "ID", "GETNAME", "INFO" -> 0;
            case "SETNAME" -> 1;
            case "SETINFO" -> 2;
            default ->
                throw ServerCommands.unknownSubcommand(arguments, "CLIENT ID, INFO, GETNAME, SETNAME or SETINFO");
        };
        if (arguments.remaining() != argumentCount) {
            throw Refusal.arity("client|" + subcommand.toLowerCase(Locale.ROOT));
        }
        return switch (subcommand) {
            case "ID" -> new Reply.Int(id);
            case "GETNAME" -> name.isEmpty() ? Reply.NIL : Reply.text(name);
            case "INFO" -> new Reply.Verbatim(describe());
            case "SETNAME" -> setName(arguments);
            default -> setInfo(arguments);
        };
    }

    private Reply setName(Arguments arguments) {
        name = label(arguments, "Client names");
        return Reply.OK;
    }

    private Reply setInfo(Arguments arguments) {
        switch (arguments.keyword()) {
            case "LIB-NAME" -> libraryName = label(arguments, arguments.previous());
            case "LIB-VER" -> libraryVersion = label(arguments, arguments.previous());
            default -> throw new Refusal(ErrorCode.ERR, "Unrecognized option '" + arguments.previous() + "'");
        }
        return Reply.OK;
    }

    private String describe() {
        return "id=%d addr=%s name=%s db=0 user=default resp=%d lib-name=%s lib-ver=%s\n"
                .formatted(id, peerAddress, name, encoder.version(), libraryName, libraryVersion);
    }

    private static ReplyEncoder protocol(Arguments arguments) {
        long version =
                arguments.integer(new Refusal(ErrorCode.ERR, "Protocol version is not an integer or out of range"));
        if (version != 2 && version != 3) {
            throw new Refusal(Reply.Failure.ofRedis("NOPROTO", "unsupported protocol version"));
        }
        return version == 2 ? ReplyEncoder.RESP2 : ReplyEncoder.RESP3;
    }

    private static void checkUser(Arguments arguments) {
        String user = arguments.text();
        arguments.bytes();
        if (!user.equals("default")) {
            throw new Refusal(
                    Reply.Failure.ofRedis("WRONGPASS", "invalid username-password pair or user is disabled."));
        }
    }

    private static String label(Arguments arguments, String what) {
        byte[] bytes = arguments.bytes();
        if (bytes.length > LABEL_BYTES_MAX) {
            throw new Refusal(ErrorCode.TOOLARGE, what + " may have at most " + LABEL_BYTES_MAX + " bytes");
        }
        for (byte next : bytes) {
            if (next < '!' || next > '~') {
                throw new Refusal(ErrorCode.ERR, what + " cannot contain spaces, newlines or special characters.");
            }
        }
        return new String(bytes, StandardCharsets.US_ASCII);
    }
}
