//! Generates Go types with the memory layout of the C types, in the format of `gofmt`.

use heck::{ToLowerCamelCase, ToUpperCamelCase};

use crate::NOTICE;
use crate::model::{Constant, Enum, FieldType, Model, Struct, is_internal_type};

fn convert_name(name: &str) -> String {
    let convert_word = |word: &str| match word {
        "id" | "ok" | "abi" => word.to_uppercase(),
        _ => word.to_upper_camel_case(),
    };
    name.split('_').map(convert_word).collect()
}

fn convert_type_name(name: &str) -> String {
    if is_internal_type(name) { name.to_lower_camel_case() } else { name.to_owned() }
}

/// Blank lines between the items keep `gofmt` from aligning them.
fn join_items(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join("\n")
}

fn generate_constants(prefix: &str, type_suffix: &str, constants: &[Constant]) -> String {
    let items =
        join_items(constants.iter().map(|Constant { name, documentation, value, .. }| {
            format!(
                "\t// {documentation}\n\t{prefix}{}{type_suffix} = {value}\n",
                convert_name(name)
            )
        }));
    if items.is_empty() { items } else { format!("\nconst (\n{items})\n") }
}

fn generate_struct(item: &Struct) -> String {
    let fields = join_items(item.fields.iter().map(|field| {
        let type_name = match &field.field_type {
            FieldType::Reserved { size } => return format!("\t_ [{size}]byte\n"),
            FieldType::Integer { size } => format!("uint{}", size * 8),
            FieldType::Named(name) => convert_type_name(name),
        };
        format!("\t// {}\n\t{} {type_name}\n", field.documentation, convert_name(&field.name))
    }));
    let (name, documentation) = (convert_type_name(&item.name), &item.documentation);
    let constants = generate_constants(&name, "", &item.constants);
    format!("\n// {documentation}\ntype {name} struct {{\n{fields}}}\n{constants}")
}

fn generate_enum(item: &Enum) -> String {
    let (name, documentation) = (convert_type_name(&item.name), &item.documentation);
    let constants = generate_constants(&name, &format!(" {name}"), &item.variants);
    let mut source = format!("\n// {documentation}\ntype {name} uint8\n{constants}");
    if is_internal_type(&item.name) {
        return source;
    }
    source += &format!(
        "\n// String returns the name of the value in snake case.\nfunc (value {name}) String() string {{\n\tswitch value {{\n"
    );
    for variant in &item.variants {
        let constant_name = convert_name(&variant.name);
        source += &format!("\tcase {name}{constant_name}:\n\t\treturn \"{}\"\n", variant.name);
    }
    source += "\t}\n\treturn strconv.Itoa(int(value))\n}\n";
    if item.is_result() {
        source += &format!(
            "\n// IsSuccess reports whether the item has taken effect, in this attempt or in an earlier one.\n\
             func (value {name}) IsSuccess() bool {{\n\treturn value == {name}OK || value == {name}Exists\n}}\n"
        );
    }
    source
}

pub(crate) fn generate_source(model: &Model) -> String {
    let mut source = format!("{NOTICE}\npackage vsrlog\n\nimport \"strconv\"\n");
    source.extend(model.structs.iter().map(generate_struct));
    source.extend(model.enums.iter().map(generate_enum));
    source
}
