package io.stillframe.protocol;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records as JSON. Names are snake_case, bytes are base64, unknown fields are ignored so that versions can mix, and a
 * member of a sealed interface carries its simple class name in a {@code type} field.
 */
public final class Json {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .annotationIntrospector(new SealedTypes())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .build();

    private Json() {}

    /** Does the slow part of a type's first use: tens of milliseconds, which a loop could not spare. */
    public static void prepare(Class<?> type) {
        var unusedReader = MAPPER.readerFor(type);
        var unusedWriter = MAPPER.writerFor(type);
    }

    public static byte[] toBytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws {@link StillframeException} if the bytes are not a value of that type. */
    public static <T> T fromBytes(byte[] json, Class<T> type) {
        try {
            T value = MAPPER.readValue(json, type);
            if (value == null) {
                throw ByteReader.malformed("null in place of " + type.getSimpleName());
            }
            return value;
        } catch (IOException e) {
            throw ByteReader.malformed("not a valid " + type.getSimpleName() + ": " + e.getMessage());
        }
    }

    private static final class SealedTypes extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1;
        private static final JsonTypeInfo.Value BY_SIMPLE_NAME = JsonTypeInfo.Value.construct(
                JsonTypeInfo.Id.SIMPLE_NAME, JsonTypeInfo.As.PROPERTY, "type", null, false, null);

        @Override
        public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(MapperConfig<?> config, Annotated target) {
            JsonTypeInfo.Value declared = super.findPolymorphicTypeInfo(config, target);
            boolean inferred = declared == null && target instanceof AnnotatedClass && inFamily(target.getRawType());
            return inferred ? BY_SIMPLE_NAME : declared;
        }

        @Override
        public @Nullable List<NamedType> findSubtypes(Annotated target) {
            List<NamedType> declared = super.findSubtypes(target);
            if (declared != null || !isFamily(target.getRawType())) {
                return declared;
            }
            return Stream.of(target.getRawType().getPermittedSubclasses())
                    .map(NamedType::new)
                    .toList();
        }

        private static boolean inFamily(Class<?> type) {
            return isFamily(type) || Arrays.stream(type.getInterfaces()).anyMatch(SealedTypes::isFamily);
        }

        /** The JDK has sealed interfaces too, which even String implements. */
        private static boolean isFamily(Class<?> type) {
            return type.isInterface() && type.isSealed() && type.getName().startsWith("io.stillframe.");
        }
    }
}
