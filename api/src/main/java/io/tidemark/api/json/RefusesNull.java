package io.tidemark.api.json;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an optional field of a record that JSON may leave out, but may not give as {@code null}.
 * Use it where leaving the field out means "all" or "no limit": JavaScript sends NaN and an invalid
 * date as {@code null}, and a failed look-up gives it in most languages.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.PARAMETER, ElementType.FIELD})
@JacksonAnnotationsInside
@JsonDeserialize(using = NullRefuser.class)
public @interface RefusesNull {}
