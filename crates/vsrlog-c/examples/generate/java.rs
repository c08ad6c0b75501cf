//! Generates Java records and enums that read and write the layout of the C types.

use heck::{ToLowerCamelCase, ToShoutySnakeCase};

use crate::NOTICE;
use crate::model::{Enum, Field, FieldType, Model, Struct, is_internal_type};

/// The types that callers construct field by field.
const BUILT_TYPES: [&str; 6] =
    ["Account", "AccountUpdate", "Transfer", "StatementQuery", "AuditFilter", "Arguments"];
/// The types that have methods of their own, and are written by hand.
const MANUAL_TYPES: [&str; 2] = ["Uint128", "Position"];

/// The Java code for a field that is not reserved.
struct FieldCode {
    name: String,
    java_type: String,
    read_expression: String,
    write_statement: String,
    check_statement: Option<String>,
}

/// A narrower integer is widened to an `int`. One of 32 or 64 bits keeps its bits in the signed type.
fn get_integer_type(size: usize) -> &'static str {
    if size == 8 { "long" } else { "int" }
}

fn get_visibility(name: &str) -> &'static str {
    if is_internal_type(name) { "" } else { "public " }
}

fn generate_field(field: &Field, offset: usize) -> Option<FieldCode> {
    let (name, index) = (field.name.to_lower_camel_case(), format!("offset + {offset}"));
    let (java_type, read_expression, write_statement, check_statement) = match &field.field_type {
        FieldType::Reserved { .. } => return None,
        FieldType::Named(type_name) => (
            type_name.clone(),
            format!("{type_name}.readFrom(buffer, {index})"),
            format!("{name}.writeTo(buffer, {index});"),
            Some(format!("java.util.Objects.requireNonNull({name}, \"{name}\");")),
        ),
        FieldType::Integer { size: size @ (4 | 8) } => {
            let suffix = if *size == 8 { "Long" } else { "Int" };
            (
                get_integer_type(*size).to_owned(),
                format!("buffer.get{suffix}({index})"),
                format!("buffer.put{suffix}({index}, {name});"),
                None,
            )
        }
        FieldType::Integer { size } => {
            let (suffix, cast, max) =
                if *size == 2 { ("Short", "short", 65_535) } else { ("", "byte", 255) };
            (
                "int".to_owned(),
                format!("buffer.get{suffix}({index}) & {max}"),
                format!("buffer.put{suffix}({index}, ({cast}) {name});"),
                Some(format!("Codec.checkRange(\"{name}\", {name}, {max});")),
            )
        }
    };
    Some(FieldCode { name, java_type, read_expression, write_statement, check_statement })
}

fn generate_builder(name: &str, fields: &[(&Field, FieldCode)]) -> String {
    let (mut variables, mut setters) = (String::new(), String::new());
    for (field, FieldCode { name, java_type, .. }) in fields {
        let is_named = matches!(field.field_type, FieldType::Named(_));
        let initializer = if is_named { format!(" = {java_type}.ZERO") } else { String::new() };
        let documentation = &field.documentation;
        variables += &format!("        private {java_type} {name}{initializer};\n");
        setters += &format!(
            "
        /** {documentation} */
        public Builder {name}({java_type} {name}) {{
            this.{name} = {name};
            return this;
        }}
"
        );
    }
    let arguments = fields.iter().map(|(_, code)| &*code.name).collect::<Vec<_>>().join(", ");
    format!(
        "
    /** Returns a builder in which every field is zero. */
    public static Builder builder() {{
        return new Builder();
    }}

    /** Sets the fields by name. It can build any number of values. */
    public static final class Builder {{
{variables}
        private Builder() {{}}
{setters}
        /** Returns a value with the current fields. */
        public {name} build() {{
            return new {name}({arguments});
        }}
    }}
"
    )
}

fn generate_record(model: &Model, item: &Struct) -> String {
    let Struct { name, documentation, .. } = item;
    let (mut fields, mut size) = (Vec::new(), 0);
    for field in &item.fields {
        fields.extend(generate_field(field, size).map(|code| (field, code)));
        size += model.compute_size(&field.field_type);
    }
    let join_fields = |separator, format_field: fn(&Field, &FieldCode) -> Option<String>| {
        let lines = fields.iter().filter_map(|(field, code)| format_field(field, code));
        lines.collect::<Vec<_>>().join(separator)
    };
    let parameters = join_fields("\n", |field, code| {
        Some(format!(" * @param {} {}", code.name, field.documentation))
    });
    let components =
        join_fields(",\n", |_, code| Some(format!("        {} {}", code.java_type, code.name)));
    let checks =
        join_fields("", |_, code| Some(format!("        {}\n", code.check_statement.as_ref()?)));
    let reads =
        join_fields(",\n", |_, code| Some(format!("                {}", code.read_expression)));
    let writes = join_fields("\n", |_, code| Some(format!("        {}", code.write_statement)));
    let mut constants = String::new();
    for constant in &item.constants {
        let (java_type, suffix) =
            (get_integer_type(constant.size), if constant.size == 8 { "L" } else { "" });
        let (name, value) = (constant.name.to_shouty_snake_case(), constant.value.cast_signed());
        constants += &format!("\n    /** {} */\n", constant.documentation);
        constants += &format!("    public static final {java_type} {name} = {value}{suffix};\n");
    }
    let constructor = if checks.is_empty() {
        checks
    } else {
        format!("\n    /** Checks the fields. */\n    public {name} {{\n{checks}    }}\n")
    };
    let builder = if BUILT_TYPES.contains(&&**name) {
        generate_builder(name, &fields)
    } else {
        String::new()
    };
    let visibility = get_visibility(name);
    format!(
        "import java.nio.ByteBuffer;

/**
 * {documentation}
 *
{parameters}
 */
{visibility}record {name}(
{components}) {{

    static final int BYTES = {size};
{constants}{constructor}
    static {name} readFrom(ByteBuffer buffer, int offset) {{
        return new {name}(
{reads});
    }}

    void writeTo(ByteBuffer buffer, int offset) {{
{writes}
    }}
{builder}}}
"
    )
}

fn generate_enum(item: &Enum) -> String {
    let Enum { name, documentation, .. } = item;
    let variants = item.variants.iter().map(|variant| {
        let name = variant.name.to_shouty_snake_case();
        format!("    /** {} */\n    {name}({})", variant.documentation, variant.value)
    });
    let (variants, visibility) = (variants.collect::<Vec<_>>().join(",\n"), get_visibility(name));
    let success_method = if item.is_result() {
        "
    /** Returns whether the item has taken effect, in this attempt or in an earlier one. */
    public boolean isSuccess() {
        return this == OK || this == EXISTS;
    }
"
    } else {
        ""
    };
    format!(
        "import java.nio.ByteBuffer;

/** {documentation} */
{visibility}enum {name} {{
{variants};

    static final int BYTES = 1;
    private static final {name}[] VALUES_BY_CODE = new {name}[256];

    static {{
        for ({name} value : values()) {{
            VALUES_BY_CODE[value.code] = value;
        }}
    }}

    private final int code;

    {name}(int code) {{
        this.code = code;
    }}

    /** Returns the number of this value, which never changes. */
    public int getCode() {{
        return code;
    }}
{success_method}
    static {name} readFrom(ByteBuffer buffer, int offset) {{
        return VALUES_BY_CODE[buffer.get(offset) & 255];
    }}

    void writeTo(ByteBuffer buffer, int offset) {{
        buffer.put(offset, (byte) code);
    }}
}}
"
    )
}

/// Returns the name and the source of each class.
pub(crate) fn generate_sources(model: &Model) -> impl Iterator<Item = (&str, String)> {
    let structs = model.structs.iter().filter(|item| !MANUAL_TYPES.contains(&&*item.name));
    let records = structs.map(|item| (&*item.name, generate_record(model, item)));
    let enums = model.enums.iter().map(|item| (&*item.name, generate_enum(item)));
    records.chain(enums).map(|(name, body)| (name, format!("{NOTICE}\npackage vsrlog;\n\n{body}")))
}
