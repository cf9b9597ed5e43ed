package io.stillframe.gateway;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Puts replies into the bytes of one version of the protocol. */
enum ReplyEncoder {
    RESP2,
    RESP3;

    private static final int CRLF = ('\r' << 8) | '\n';

    int version() {
        return this == RESP2 ? 2 : 3;
    }

    void encode(Reply reply, ByteBuf out) {
        switch (reply) {
            case Reply.Bulk(byte[] bytes) -> writeString('$', bytes, out);
            case Reply.Status(String text) -> writeLine('+', text, out);
            // An error may quote the request, whose line breaks would end it early.
            case Reply.Failure failure ->
                writeLine('-', failure.text().replace('\r', ' ').replace('\n', ' '), out);
            case Reply.Int(long value) -> writeNumber(':', value, out);
            case Reply.Array(List<Reply> items) -> writeItems('*', items.size(), items, out);
            case Reply.Pairs(List<Reply> items) when this == RESP3 -> writeItems('%', items.size() / 2, items, out);
            case Reply.Pairs(List<Reply> items) -> writeItems('*', items.size(), items, out);
            case Reply.Nil _ when this == RESP3 -> writeLine('_', "", out);
            case Reply.Nil(boolean insteadOfArray) -> writeNumber(insteadOfArray ? '*' : '$', -1, out);
            case Reply.Verbatim(String text)
            when this == RESP3 -> writeString('=', ("txt:" + text).getBytes(StandardCharsets.UTF_8), out);
            case Reply.Verbatim(String text) -> encode(Reply.text(text), out);
        }
    }

    private void writeItems(char type, int count, List<Reply> items, ByteBuf out) {
        writeNumber(type, count, out);
        for (Reply item : items) {
            encode(item, out);
        }
    }

    private static void writeString(char type, byte[] bytes, ByteBuf out) {
        writeNumber(type, bytes.length, out);
        out.writeBytes(bytes).writeShort(CRLF);
    }

    private static void writeNumber(char type, long number, ByteBuf out) {
        if (number < 0) {
            writeLine(type, Long.toString(number), out);
        } else {
            writeDigits(number, out.writeByte(type));
            out.writeShort(CRLF);
        }
    }

    /** Every reply has a few short numbers, which are not worth a string each. */
    private static void writeDigits(long number, ByteBuf out) {
        if (number >= 10) {
            writeDigits(number / 10, out);
        }
        out.writeByte('0' + (int) (number % 10));
    }

    private static void writeLine(char type, String text, ByteBuf out) {
        out.writeByte(type).writeCharSequence(text, StandardCharsets.UTF_8);
        out.writeShort(CRLF);
    }
}
