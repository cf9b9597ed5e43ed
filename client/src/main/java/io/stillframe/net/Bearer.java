package io.stillframe.net;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import java.security.Principal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** Whom a certificate names: a role, or a user whose rights the cluster keeps. */
public sealed interface Bearer permits Connection.Role, Bearer.NamedUser {
    /** Its subject is never a role's, so a node that knows no users refuses it. */
    record NamedUser(String name) implements Bearer {
        static final String FILE_PREFIX = "user.";

        private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._@-]{0,63}");
        private static final Pattern SUBJECT = Pattern.compile("CN=(" + NAME + "),OU=users,O=Stillframe");

        public NamedUser {
            if (!NAME.matcher(name).matches()) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "'" + Key.of(name) + "' cannot name a user. Start with a small letter or a digit, and use at"
                                + " most 64 of those and . _ @ -");
            }
        }

        static @Nullable NamedUser of(Principal subject) {
            Matcher matcher = SUBJECT.matcher(subject.getName());
            return matcher.matches() ? new NamedUser(matcher.group(1)) : null;
        }

        X500Principal subject() {
            return new X500Principal("CN=" + name + ",OU=users,O=Stillframe");
        }

        /** The name of its certificate's and its key's files, without their endings. */
        String fileName() {
            return FILE_PREFIX + name;
        }
    }
}
