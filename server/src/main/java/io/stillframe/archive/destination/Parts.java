package io.stillframe.archive.destination;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/** Views of a file's parts. They keep none, so a thread that hangs holds only the part that it has taken. */
public final class Parts {
    private Parts() {}

    public static List<ByteBuffer> of(byte[] content) {
        return List.of(ByteBuffer.wrap(content));
    }

    static List<ByteBuffer> asBuffers(List<byte[]> parts) {
        return view(parts, ByteBuffer::wrap);
    }

    /** Each part is copied whenever it is taken. */
    public static List<byte[]> asArrays(List<ByteBuffer> parts) {
        return view(parts, part -> {
            byte[] copy = new byte[part.remaining()];
            part.get(part.position(), copy);
            return copy;
        });
    }

    private static <A, B> List<B> view(List<A> parts, Function<A, B> convert) {
        return new AbstractList<>() {
            @Override
            public B get(int index) {
                return convert.apply(parts.get(index));
            }

            @Override
            public int size() {
                return parts.size();
            }
        };
    }
}
