package io.stillframe.mvcc;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A page ends once it has scanned this many bytes, returned or not, or has this many versions. It always advances.
 *
 * @param drain if given, it takes each pack that fills up, which is then not in the page. The pack's bytes are written over
 *     once it returns, so a page of any size stays in the processor's cache
 */
public record PageLimits(
        int scannedBytes, int versions, @Nullable Consumer<Pack> drain) {
    public PageLimits(int scannedBytes, int versions) {
        this(scannedBytes, versions, null);
    }
}
